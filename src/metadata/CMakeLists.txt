arenafs_add_library(metadata arenafs_protocol PkgConfig::sodium
                    absl::inlined_vector)
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
arenafs_add_protobuf(arenafs_metadata ${schemas})

add_executable(metadata_benchmark benchmark/main.cc)
# arenafs_system brings the server's memory allocator.
target_link_libraries(metadata_benchmark PRIVATE arenafs_metadata
                                                 arenafs_system CLI11::CLI11)
