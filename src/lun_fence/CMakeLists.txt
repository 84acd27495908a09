find_library(sgutils_library sgutils2 REQUIRED)
arenafs_add_library(lun_fence arenafs_config arenafs_system absl::strings ${sgutils_library})
arenafs_add_protobuf(arenafs_lun_fence identity.proto)
