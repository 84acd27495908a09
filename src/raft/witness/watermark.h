#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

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

inline bool covers_watermark(const Watermark& stored, const Watermark& raised) {
  return merge_watermarks(stored, raised) == stored;
}

// What a process has learned from all answers of witnesses, including those to
// calls that failed or had already returned.
struct WatermarkObservations {
  // Empty until a witness has answered.
  std::optional<Watermark> highest;
  // The part that a witness has acknowledged as durable in answer to a raise.
  Watermark durable;
};

}  // namespace arenafs::raft
