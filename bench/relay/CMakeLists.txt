add_executable(arenafs-relay main.cc mount.cc server.cc)
target_include_directories(arenafs-relay PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_definitions(arenafs-relay PRIVATE FUSE_USE_VERSION=312)
target_link_libraries(arenafs-relay PRIVATE fmt::fmt PkgConfig::fuse3
                                            PkgConfig::isal Threads::Threads)
