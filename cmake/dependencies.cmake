find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(event REQUIRED IMPORTED_TARGET libevent_core libevent_extra)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(mount REQUIRED IMPORTED_TARGET mount)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)

# scripts/build.sh installs libfuse 3.18, and nothing else, in this prefix.
# The choice is cached, because a build can run CMake again in any environment.
if(DEFINED ENV{ARENAFS_SYSTEM_LIBFUSE})
  set(ARENAFS_SYSTEM_LIBFUSE $ENV{ARENAFS_SYSTEM_LIBFUSE} CACHE BOOL
      "Link the system's libfuse" FORCE)
endif()
set(libfuse_prefix ${PROJECT_SOURCE_DIR}/build/libfuse)
if(EXISTS ${libfuse_prefix}/lib/libfuse3.so AND NOT ARENAFS_SYSTEM_LIBFUSE)
  add_library(PkgConfig::fuse3 SHARED IMPORTED)
  set_target_properties(
    PkgConfig::fuse3
    PROPERTIES IMPORTED_LOCATION ${libfuse_prefix}/lib/libfuse3.so
               INTERFACE_INCLUDE_DIRECTORIES ${libfuse_prefix}/include/fuse3)
else()
  pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3>=3.14)
endif()
