arenafs_add_library(net arenafs_protocol arenafs_runtime PkgConfig::sodium)
arenafs_add_protobuf(arenafs_net handshake.proto)
