foreach(name disk_stall inspection_stall lock_pass_delay move_delay port_redirect
             reply_delay reply_pause slow_disk write_delay)
  add_library(${name} MODULE ${name}.cc)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                           ${PROJECT_BINARY_DIR})
endforeach()
