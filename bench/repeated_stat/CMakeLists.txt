add_executable(arenafs-repeated-stat main.cc)
target_link_libraries(arenafs-repeated-stat PRIVATE fmt::fmt)
