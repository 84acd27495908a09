arenafs_add_library(protocol arenafs_base)
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
arenafs_add_protobuf(arenafs_protocol ${schemas})
