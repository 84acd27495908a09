arenafs_add_library(
  monitoring arenafs_block_server arenafs_client arenafs_config
  arenafs_metadata_server arenafs_system PkgConfig::event PkgConfig::prometheus)
