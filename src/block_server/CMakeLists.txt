arenafs_add_library(block_server arenafs_config arenafs_net arenafs_protocol arenafs_runtime
                    absl::flat_hash_map spdlog::spdlog)
arenafs_add_protobuf(arenafs_block_server records.proto)
target_link_libraries(block_server_test PRIVATE arenafs_simulation)
