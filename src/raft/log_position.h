#pragma once

#include <compare>
#include <cstdint>

namespace arenafs::raft {

// Identifies one log entry. Of two logs, the one whose last position is greater
// is the more complete.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

}  // namespace arenafs::raft
