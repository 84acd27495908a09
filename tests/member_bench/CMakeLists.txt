file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(arenafs-member-bench ${sources})
target_link_libraries(arenafs-member-bench PRIVATE arenafs_bench arenafs_cli
                                                   arenafs_client)
