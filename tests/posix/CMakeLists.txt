# Tests run them with the preload library, which no sanitizer's runtime may precede.
foreach(probe fork_probe preload_probe)
  add_executable(${probe} ${probe}.cc)
  target_compile_options(${probe} PRIVATE -fno-sanitize=all)
  target_link_options(${probe} PRIVATE -fno-sanitize=all)
endforeach()
set_target_properties(fork_probe PROPERTIES ENABLE_EXPORTS ON)
