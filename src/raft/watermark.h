#pragma once

#include <algorithm>
#include <cstdint>

#include "raft/log_position.h"

namespace arenafs::raft {

// What the group records outside its replicas. Each of the two fields never
// decreases, independently of the other.
struct Watermark {
  // The highest term in which a leader may have appended entries.
  uint64_t claimed_term = 0;
  // An entry that a majority has held durably.
  LogPosition position;

  bool operator==(const Watermark&) const = default;
};

inline Watermark merge_watermarks(const Watermark& left,
                                  const Watermark& right) {
  return {std::max(left.claimed_term, right.claimed_term),
          std::max(left.position, right.position)};
}

}  // namespace arenafs::raft
