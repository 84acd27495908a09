arenafs_add_library(raft arenafs_net arenafs_runtime)
arenafs_add_protobuf(arenafs_raft raft.proto)
target_link_libraries(raft_test PRIVATE arenafs_simulation)

add_executable(raft_benchmark benchmark/main.cc)
target_link_libraries(raft_benchmark PRIVATE arenafs_raft arenafs_system
                                             CLI11::CLI11)
