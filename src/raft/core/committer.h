#pragma once

#include <deque>
#include <optional>

#include "raft/core/followers.h"
#include "raft/core/stage_timer.h"

namespace arenafs::raft {

// Advances a leader's commit index. An entry of the leader's term is committed
// once these have happened in order:
//
// 1. A majority holds it, so that some log can always reach the watermark.
// 2. The watermark has durably reached it.
// 3. A majority of its holders has answered a round that began after step 2,
//    so any election without them reads the watermark after step 2.
//
// If can_omit_raise(), it is also committed once every voter holds it. The
// watermark then follows in the background, and tells candidates that it may
// lag.
class Committer {
 public:
  // The leader's first entry is the last of the log.
  Committer(CoreState& state, Followers& followers);

  void advance_state();
  TimePoint get_next_deadline() const;
  // Returns the start of the last raise that a quorum has stored entirely.
  TimePoint get_successful_raise_time() const { return successful_raise_time_; }
  // Makes the next raise due at once.
  void request_refresh() { refresh_time_ = state_.now; }
  void complete_watermark_request(const WatermarkRequest& request,
                                  const WatermarkResponse& response);

 private:
  struct DurableRaise {
    uint64_t index = 0;
    uint64_t round = 0;
    // See WatermarkResponse::fallback_value.
    bool needs_every_voter = false;
  };

  uint64_t get_held_index(size_t voter_count) const;
  void commit_through(uint64_t index);
  void commit_raised_entries();
  void commit_unanimous_entries();
  TimePoint schedule_raise(uint64_t majority_index);
  void request_raise();
  void record_durable_raise(const WatermarkRequest& request,
                            const std::optional<Watermark>& value,
                            bool needs_every_voter);

  CoreState& state_;
  Followers& followers_;
  uint64_t first_index_;
  // Those that wait for step 3.
  std::deque<DurableRaise> durable_raises_;
  // The last index that a quorum of the witnesses holds.
  uint64_t raised_index_;
  // An entry that a majority holds, and the end of its wait for the others.
  uint64_t awaited_index_ = 0;
  TimePoint last_voter_deadline_{};
  // The start of the raise in flight.
  std::optional<TimePoint> raise_start_time_;
  TimePoint successful_raise_time_{};
  // The earliest, the latest and the scheduled start of the next raise.
  TimePoint retry_time_{};
  TimePoint refresh_time_{};
  TimePoint next_raise_time_ = kNoDeadline;
  StageTimer majority_timer_{process_metrics.mutation_stages.majority,
                             first_index_};
  StageTimer all_voters_timer_{process_metrics.mutation_stages.all_voters,
                               first_index_};
  StageTimer commit_timer_{process_metrics.mutation_stages.commit,
                           first_index_};
};

}  // namespace arenafs::raft
