arenafs_add_library(config arenafs_base absl::time tomlplusplus::tomlplusplus)
