#pragma once

#include <sys/utsname.h>

#include <cstdlib>
#include <cstring>
#include <string_view>

namespace arenafs {

// Returns false if ARENAFS_BASELINE_KERNEL=1 restricts the process to the
// features of Linux 5.14, the oldest supported kernel. Tests set it.
inline bool may_use_newer_kernel_features() {
  static const char* const value = std::getenv("ARENAFS_BASELINE_KERNEL");
  return value == nullptr || std::string_view(value) != "1";
}

// Compares the running kernel with a `version` such as "6.0".
inline bool is_kernel_older_than(const char* version) {
  utsname system{};
  return uname(&system) != 0 || strverscmp(system.release, version) < 0;
}

}  // namespace arenafs
