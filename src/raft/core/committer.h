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
//    so any election without them reads the watermark after step 2. Or the
//    witnesses have reloaded after step 2 and found no later claim, so any
//    such election finds the entry when it reloads after its claim.
//
// If can_commit_without_raise(), it is also committed once every voter holds
// it. The watermark then follows in the background, and tells candidates that
// it may lag.
class Committer {
 public:
  // The leader's first entry is the last of the log.
  Committer(CoreState& state, Followers& followers);

  void advance_state();
  TimePoint get_next_deadline() const;
  // The commit index, without the entries that only the voters have committed
  // during a transition. A transition ends once this index reaches it.
  uint64_t get_settled_index() const { return settled_index_; }
  // Returns the start of the last raise that a quorum has stored entirely.
  TimePoint get_successful_raise_time() const { return successful_raise_time_; }
  // Makes the next raise due at once.
  void request_refresh() { refresh_time_ = state_.now; }
  void complete_watermark_request(const WatermarkRequest& request,
                                  const WatermarkResponse& response);

 private:
  struct DurableRaise {
    uint64_t index = 0;
    // Zero after a reload.
    uint64_t round = 0;
    // See WatermarkResponse::fallback_value.
    bool needs_every_voter = false;
  };

  uint64_t get_held_index(size_t voter_count) const;
  void commit_through(uint64_t index);
  void commit_raised_entries();
  void commit_unanimous_entries();
  void update_last_voter_wait();
  TimePoint schedule_raise(uint64_t majority_index) const;
  bool should_reload() const;
  void request_raise();
  void record_durable_raise(const WatermarkRequest& request,
                            const std::optional<Watermark>& value,
                            bool needs_every_voter);

  CoreState& state_;
  Followers& followers_;
  uint64_t first_index_;
  uint64_t settled_index_ = state_.commit_index;
  // Those that wait for step 3.
  std::deque<DurableRaise> durable_raises_;
  // The last index that a quorum of the witnesses holds.
  uint64_t raised_index_;
  // An entry that only a majority holds, or zero, and the end of its wait for
  // the others.
  uint64_t awaited_index_ = 0;
  TimePoint last_voter_deadline_{};
  // Whether they were too late for the previous such entry.
  bool was_last_voter_late_ = false;
  // The raises in flight, and the highest index that one of them can store.
  size_t raise_count_ = 0;
  uint64_t requested_index_ = 0;
  // The earliest start of a raise that overlaps the last one.
  TimePoint overlap_time_{};
  Duration raise_duration_{};
  // Until then, step 3 is a round, because a raise with a reload has failed.
  TimePoint reload_retry_time_{};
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
