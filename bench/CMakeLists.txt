# The benchmark also runs on other file systems, so it links nothing from src/.
arenafs_add_library(bench absl::random_random absl::strings fmt::fmt
                    nlohmann_json::nlohmann_json Threads::Threads)
target_include_directories(arenafs_bench PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(arenafs-bench main.cc)
target_link_libraries(arenafs-bench PRIVATE arenafs_bench CLI11::CLI11)
