arenafs_add_library(system arenafs_runtime PkgConfig::sodium Threads::Threads)
target_link_libraries(system_test PRIVATE arenafs_simulation)
# glibc returns a freed 1 MiB Buffer to the kernel, so that the next one causes
# 256 page faults. Sanitizers bring their own allocator.
if(NOT ARENAFS_SANITIZER)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(arenafs_system PUBLIC PkgConfig::jemalloc)
endif()
