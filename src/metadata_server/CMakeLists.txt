arenafs_add_library(metadata_server arenafs_metadata arenafs_net arenafs_raft
                    absl::node_hash_map)
target_link_libraries(metadata_server_test PRIVATE arenafs_simulation)
