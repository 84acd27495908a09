#pragma once

#include <cstdlib>
#include <string_view>

namespace arenafs::fuse {

// Unsafe variants that measure the cost of path walks. They skip permission
// checks or return stale results, so select one only in a benchmark. See
// journal/kernel-cache.md.
struct CacheExperiment {
  bool checks_permissions = true;
  double directory_entry_timeout_seconds = 0;
  // Applies to the entries of other files, absent names and attributes.
  double other_timeout_seconds = 0;
};

// Returns the variant that ARENAFS_UNSAFE_CACHE selects.
inline const CacheExperiment& get_cache_experiment() {
  static const CacheExperiment experiment = []() -> CacheExperiment {
    const char* value = std::getenv("ARENAFS_UNSAFE_CACHE");
    const std::string_view name = value == nullptr ? "" : value;
    if (name == "no-permissions") return {false, 0, 0};
    if (name == "directories") return {false, 1, 0};
    if (name == "everything") return {true, 1, 1};
    return {};
  }();
  return experiment;
}

}  // namespace arenafs::fuse
