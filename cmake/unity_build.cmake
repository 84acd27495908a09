# With CMAKE_UNITY_BUILD=ON, up to 8 sources of a target share one compiler run.
# Sources that define the same name stay apart, so file-local names need not be unique.

# Approximates the names that SOURCE defines or imports at namespace scope.
function(arenafs_list_defined_names source output_variable)
  file(READ ${source} text)
  # These characters have a meaning in CMake's lists.
  string(REGEX REPLACE "[][;]" "(" text "${text}")
  string(REGEX REPLACE "\n(namespace [a-z_:]* ?{|using namespace|TEST|INSTANTIATE)" "\n " text
                       "${text}")
  string(REGEX REPLACE " (final|:) " "(" text "${text}")
  string(REGEX MATCHALL "\n[A-Za-z][^=({\n]*[=({]" definitions "${text}")
  # A member function's name includes its class, so it is unique.
  list(TRANSFORM definitions REPLACE "^\nusing .*::" " ")
  list(TRANSFORM definitions REPLACE "^.*[\n *&>]([A-Za-z0-9_:~]+) ?[=({]$" "\\1")
  list(FILTER definitions INCLUDE REGEX "^[A-Za-z0-9_]+$")
  set(${output_variable} ${definitions} PARENT_SCOPE)
endfunction()

# arenafs_group_sources(TARGET SOURCE...)
function(arenafs_group_sources target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  if(NOT CMAKE_UNITY_BUILD)
    return()
  endif()
  # GCC expects anonymous namespaces only in the main file.
  target_compile_options(${target} PRIVATE "$<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>")
  list(LENGTH ARGN source_count)
  foreach(source IN LISTS ARGN)
    arenafs_list_defined_names(${source} names)
    list(JOIN names "|" name_pattern)
    file(SIZE ${source} source_size)
    foreach(group RANGE ${source_count})
      list(LENGTH sources_${group} group_length)
      math(EXPR group_size "0${size_${group}} + ${source_size}")
      # The bound on bytes keeps a batch of long tests from determining the build's duration.
      if(group_length EQUAL 0 OR (group_length LESS 8 AND group_size LESS 60000 AND
                                  NOT "${names_${group}}" MATCHES " (${name_pattern}) "))
        list(APPEND sources_${group} ${source})
        list(JOIN names " " joined_names)
        string(APPEND names_${group} " ${joined_names} ")
        set(size_${group} ${group_size})
        set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
        break()
      endif()
    endforeach()
  endforeach()
endfunction()
