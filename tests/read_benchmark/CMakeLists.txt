add_executable(arenafs-read-benchmark main.cc)
target_include_directories(arenafs-read-benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(arenafs-read-benchmark PRIVATE arenafs_cluster_simulation
                                                     absl::random_random CLI11::CLI11)
