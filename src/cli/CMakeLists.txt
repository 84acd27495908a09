arenafs_add_library(
  cli arenafs_block_server arenafs_config arenafs_fuse arenafs_metadata_server
  arenafs_monitoring arenafs_net arenafs_scrubber arenafs_system CLI11::CLI11
  nlohmann_json::nlohmann_json PkgConfig::mount PkgConfig::sodium)
include(status_page/assets.cmake)

target_link_libraries(arenafs_cli PUBLIC arenafs_backup arenafs_lun_fence)

add_executable(arenafs main.cc)
add_dependencies(arenafs arenafs_preload)
target_link_options(arenafs PRIVATE LINKER:--export-dynamic-symbol=kArenafsRefusesPreload)
target_link_libraries(arenafs PRIVATE arenafs_cli absl::failure_signal_handler
                                      absl::symbolize)
