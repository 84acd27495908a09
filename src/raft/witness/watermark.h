#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "raft/log_position.h"

namespace arenafs::raft {

// What the group records outside its replicas. The claimed term and the
// position never decrease, independently of each other.
struct Watermark {
  // The highest term in which a leader may have appended entries.
  uint64_t claimed_term = 0;
  // An entry that a majority has held durably.
  LogPosition position;
  // Entries after `position` can be committed without a further raise.
  bool may_lag = false;

  bool operator==(const Watermark&) const = default;
};

inline Watermark merge_watermarks(const Watermark& left,
                                  const Watermark& right) {
  const auto [position, may_lag] =
      std::max({std::pair(left.position, left.may_lag),
                std::pair(right.position, right.may_lag)});
  return {std::max(left.claimed_term, right.claimed_term), position, may_lag};
}

inline bool covers_watermark(const Watermark& stored, const Watermark& raised) {
  return merge_watermarks(stored, raised) == stored;
}

}  // namespace arenafs::raft
