add_executable(arenafs-rpc-benchmark main.cc)
target_link_libraries(arenafs-rpc-benchmark PRIVATE arenafs_net arenafs_system
                                                    CLI11::CLI11)
