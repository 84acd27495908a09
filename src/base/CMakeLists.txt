arenafs_add_library(base fmt::fmt spdlog::spdlog PkgConfig::isal absl::btree
                    absl::cleanup absl::flat_hash_map absl::flat_hash_set
                    absl::function_ref absl::strings)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS
                                                  ARENAFS_VERSION="${PROJECT_VERSION}")
