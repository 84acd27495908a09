pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
add_executable(store_comparison main.cc)
target_link_libraries(store_comparison PRIVATE arenafs_metadata arenafs_system
                                               CLI11::CLI11 PkgConfig::rocksdb)
