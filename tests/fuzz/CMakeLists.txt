include_directories(${PROJECT_SOURCE_DIR})
arenafs_add_library(fuzz arenafs_simulation arenafs_metadata_server
                    arenafs_block_server arenafs_shared_tables)
protobuf_generate(TARGET arenafs_fuzz PROTOS fuzz_inputs.proto
                  IMPORT_DIRS ${PROJECT_SOURCE_DIR}/src)
arenafs_separate_protoc(arenafs_fuzz)
target_include_directories(arenafs_fuzz SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})

if(ARENAFS_SANITIZER MATCHES "fuzzer")
  add_executable(arenafs-fuzz main.cc)
  target_link_libraries(arenafs-fuzz PRIVATE arenafs_fuzz)
  target_link_options(arenafs-fuzz PRIVATE -fsanitize=fuzzer)
else()
  # Only compiled, because libFuzzer supplies main().
  add_library(fuzz_entry_points OBJECT main.cc)
  target_link_libraries(fuzz_entry_points PRIVATE arenafs_fuzz)
endif()
