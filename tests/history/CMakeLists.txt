# The recorder also runs on other file systems, so it links nothing from src/.
arenafs_add_library(
  history absl::flat_hash_map absl::flat_hash_set absl::hash absl::inlined_vector
  fmt::fmt nlohmann_json::nlohmann_json protobuf::libprotobuf Threads::Threads)
protobuf_generate(TARGET arenafs_history PROTOS history.proto)
target_include_directories(arenafs_history PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_include_directories(arenafs_history SYSTEM
                           PUBLIC ${PROJECT_BINARY_DIR}/tests)

add_executable(arenafs-history main.cc)
target_link_libraries(arenafs-history PRIVATE arenafs_history CLI11::CLI11)
