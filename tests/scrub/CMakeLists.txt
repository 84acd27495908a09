add_library(bad_sectors MODULE bad_sectors.cc)
set_target_properties(bad_sectors PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                             ${PROJECT_BINARY_DIR})
