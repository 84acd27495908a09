include_directories(${PROJECT_SOURCE_DIR})
arenafs_add_library(cluster_simulation arenafs_simulation arenafs_client
                    arenafs_metadata_server arenafs_block_server arenafs_scrubber)
add_executable(arenafs-simulate main.cc)
target_link_libraries(arenafs-simulate PRIVATE arenafs_cluster_simulation)
