arenafs_add_library(metadata arenafs_protocol PkgConfig::sodium
                    absl::inlined_vector)
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
arenafs_add_protobuf(arenafs_metadata ${schemas})
