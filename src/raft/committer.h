#pragma once

#include <deque>
#include <optional>

#include "raft/followers.h"

namespace arenafs::raft {

// Advances a leader's commit index. An entry of the leader's term is committed
// once every voter holds it durably, or once these have happened in order:
//
// 1. A majority holds it, so that some log can always reach the watermark.
// 2. The watermark has reached it.
// 3. A majority of its holders has answered a round that began after step 2,
//    so any election without them reads the watermark after step 2.
//
// Under a transitional configuration only the second way applies, so the
// watermark reveals the change to a candidate with an earlier configuration.
class Committer {
 public:
  // The leader's first entry is the last of the log.
  Committer(CoreState& state, Followers& followers);

  void advance_state();
  TimePoint get_next_deadline() const;
  void complete_raise(const Watermark& watermark, bool is_successful);

 private:
  struct Witness {
    uint64_t index;
    uint64_t round;
  };

  void commit_through(uint64_t index);
  void commit_witnessed_entries();
  bool is_lag_expected() const;
  void raise_watermark(uint64_t index);

  CoreState& state_;
  Followers& followers_;
  uint64_t first_index_;
  // The raises that wait for step 3.
  std::deque<Witness> witnesses_;
  uint64_t raised_index_ = 0;
  // The last index that was raised because a member lacked it.
  uint64_t lagging_index_ = 0;
  // An index that only a majority holds, and the end of its grace period.
  uint64_t grace_index_ = 0;
  TimePoint grace_end_time_{};
  // kNoDeadline while a raise is in flight.
  TimePoint raise_time_{};
  TimePoint refresh_time_{};
};

}  // namespace arenafs::raft
