arenafs_add_library(fuse arenafs_client arenafs_monitoring arenafs_shared_tables
                    arenafs_system PkgConfig::fuse3)
target_compile_definitions(arenafs_fuse PUBLIC FUSE_USE_VERSION=312)
arenafs_add_protobuf(arenafs_fuse takeover/mount_state.proto takeover/takeover.proto)
add_dependencies(arenafs_fuse_protoc arenafs_client_protoc)
