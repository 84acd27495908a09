add_library(disk_stall MODULE disk_stall.cc)
set_target_properties(disk_stall PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                            ${PROJECT_BINARY_DIR})
add_library(reply_pause MODULE reply_pause.cc)
set_target_properties(reply_pause PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                             ${PROJECT_BINARY_DIR})
