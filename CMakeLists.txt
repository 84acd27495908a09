cmake_minimum_required(VERSION 3.25)
project(arenafs VERSION 0.9.1 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

# Each directory under src/, bench/ and tests/ with a CMakeLists.txt is one component.
file(GLOB component_files CONFIGURE_DEPENDS
     src/*/CMakeLists.txt bench/CMakeLists.txt bench/*/CMakeLists.txt
     tests/*/CMakeLists.txt)
foreach(component_file IN LISTS component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
add_subdirectory(packaging)
