// What the store and its members share about directory snapshots.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

namespace arenafs {

// A directory with snapshots resolves this name, and does not list it.
inline constexpr const char* kSnapshotListName = ".snapshots";
// With the inode id of a directory, this snapshot id denotes its
// kSnapshotListName.
inline constexpr uint64_t kSnapshotListId = UINT64_MAX;
// The name of the cache key that covers all contents of one snapshot, whose id
// is the key's inode id. No entry can have it.
inline constexpr const char* kSnapshotKeyName = "/snapshot";

inline constexpr uint64_t kMaxSnapshotsPerDirectory = 1024;
inline constexpr uint64_t kMaxSchedulesPerDirectory = 8;
inline constexpr uint64_t kMaxSchedulePeriodSeconds = 366 * 24 * 3600;

// Returns a period in its largest whole unit, such as "90m".
inline std::string format_schedule_period(uint64_t seconds) {
  if (seconds % 86400 == 0) return fmt::format("{}d", seconds / 86400);
  if (seconds % 3600 == 0) return fmt::format("{}h", seconds / 3600);
  if (seconds % 60 == 0) return fmt::format("{}m", seconds / 60);
  return fmt::format("{}s", seconds);
}

}  // namespace arenafs
