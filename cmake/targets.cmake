# Compiler options and the functions that components use to declare targets.

include(${CMAKE_CURRENT_LIST_DIR}/unity_build.cmake)

set(ARENAFS_SANITIZER "" CACHE STRING "Value of -fsanitize=, or empty")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
# GCC 12 reports false positives for these in std::string and std::optional.
add_compile_options(
  "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")
# Symmetric transfer between coroutines is a tail call only with this option.
add_compile_options(-foptimize-sibling-calls)
if(ARENAFS_SANITIZER)
  add_compile_options(-fsanitize=${ARENAFS_SANITIZER} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  # Clang 14 cannot assemble this check's prologue data for a coroutine.
  add_compile_options("$<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>")
  add_link_options(-fsanitize=${ARENAFS_SANITIZER})
endif()
if(ARENAFS_SANITIZER STREQUAL thread)
  # It ignores the fences of sequence locks, whose readers are in other processes.
  add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>")
  include_directories(SYSTEM ${CMAKE_CURRENT_LIST_DIR}/thread_sanitizer)
endif()
include_directories(${PROJECT_SOURCE_DIR}/src)
include_directories(SYSTEM ${PROJECT_BINARY_DIR}/generated)

# arenafs_add_sharded_test(EXECUTABLE)
#
# Registers a GoogleTest executable as several tests that can run in parallel.
function(arenafs_add_sharded_test executable)
  set(shard_count 8)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${executable}.${index} COMMAND ${executable})
    set_property(TEST ${executable}.${index} PROPERTY ENVIRONMENT
                 GTEST_TOTAL_SHARDS=${shard_count} GTEST_SHARD_INDEX=${index})
  endforeach()
endfunction()

# arenafs_add_library(NAME [DEPENDENCY...])
#
# Builds arenafs_NAME from the .cc files under the current directory, except
# those of a subdirectory with its own CMakeLists.txt. The *_test.cc files
# among them become the executable NAME_test.
function(arenafs_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB nested_components CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(component_file IN LISTS nested_components)
    cmake_path(GET component_file PARENT_PATH directory)
    file(GLOB_RECURSE nested_sources ${directory}/*.cc)
    list(REMOVE_ITEM sources ${nested_sources})
  endforeach()
  set(test_sources ${sources})
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  add_library(arenafs_${name} STATIC ${sources})
  target_link_libraries(arenafs_${name} PUBLIC ${ARGN})
  arenafs_group_sources(arenafs_${name} ${sources})
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE arenafs_${name} GTest::gmock
                                               GTest::gtest_main)
    arenafs_group_sources(${name}_test ${test_sources})
    arenafs_add_sharded_test(${name}_test)
  endif()
endfunction()

# arenafs_separate_protoc(TARGET)
#
# Runs protoc in its own target. As a part of TARGET, it would wait for TARGET's libraries.
function(arenafs_separate_protoc target)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.pb\\.(cc|h)$")
  add_custom_target(${target}_protoc DEPENDS ${sources})
  add_dependencies(${target} ${target}_protoc)
endfunction()

# arenafs_add_protobuf(TARGET FILE...)
#
# Compiles each schema into TARGET. src/a/b.proto is included as "a/b.pb.h".
function(arenafs_add_protobuf target)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(schema IN LISTS ARGN)
    cmake_path(ABSOLUTE_PATH schema)
    cmake_path(RELATIVE_PATH schema BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src
               OUTPUT_VARIABLE stem)
    cmake_path(REMOVE_EXTENSION stem)
    set(outputs ${output_directory}/${stem}.pb.cc ${output_directory}/${stem}.pb.h)
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src
              --cpp_out ${output_directory} ${schema}
      DEPENDS ${schema})
    target_sources(${target} PRIVATE ${outputs})
  endforeach()
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf)
  arenafs_separate_protoc(${target})
endfunction()
