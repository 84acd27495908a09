# The library runs inside other programs, so it depends only on libc, and no sanitizer applies.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(arenafs_preload SHARED ${sources} ../shared_cache/path_walk.cc
                                   ../shared_cache/table_reader.cc)
set_target_properties(
  arenafs_preload PROPERTIES CXX_VISIBILITY_PRESET hidden UNITY_BUILD OFF
                             LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
                             LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# Without -O2, the standard library's range checks refer to the C++ runtime.
target_compile_options(arenafs_preload PRIVATE -O2 -fno-exceptions -fno-rtti -fno-threadsafe-statics
                                               -fno-sanitize=all)
target_link_options(
  arenafs_preload PRIVATE -nodefaultlibs -fno-sanitize=all LINKER:--no-undefined
  LINKER:-z,now LINKER:-z,nodelete LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_libraries(arenafs_preload PRIVATE c gcc)
# CMake would otherwise add the C++ runtime.
set(CMAKE_CXX_IMPLICIT_LINK_LIBRARIES "")
