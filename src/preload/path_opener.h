#pragma once

#include <sys/types.h>

#include <optional>

namespace arenafs::preload {

// As openat(2), which it calls with a descriptor of the path's directory, so
// that the kernel walks only one component. An absent name needs no system
// call. Returns nothing, and keeps errno, if the caller must make the call.
std::optional<int> open_path(int directory, const char* path, int flags,
                             mode_t mode);

}  // namespace arenafs::preload
