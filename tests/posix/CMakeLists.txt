# Tests run it with the preload library, which no sanitizer's runtime may precede.
add_executable(preload_probe preload_probe.cc)
target_compile_options(preload_probe PRIVATE -fno-sanitize=all)
target_link_options(preload_probe PRIVATE -fno-sanitize=all)
