#pragma once

#include <deque>
#include <optional>

#include "raft/core/followers.h"

namespace arenafs::raft {

// Advances a leader's commit index. An entry of the leader's term is committed
// once these have happened in order:
//
// 1. A majority holds it, so that some log can always reach the watermark.
// 2. The watermark has durably reached it.
// 3. A majority of its holders has answered a round that began after step 2,
//    so any election without them reads the watermark after step 2.
//
// An entry that every voter holds needs the watermark only against a rollback
// of a majority, so the array delays it for a bounded time. On a slow array,
// the memory of a witness suffices for step 2. While no witness answers, steps
// 2 and 3 are omitted. Neither applies during a change of the replicas, so the
// watermark reveals the change to a candidate with an earlier configuration.
class Committer {
 public:
  // The leader's first entry is the last of the log.
  Committer(CoreState& state, Followers& followers);

  void advance_state();
  TimePoint get_next_deadline() const;
  uint64_t get_raised_index() const { return raised_index_; }
  void complete_watermark_request(const WatermarkRequest& request,
                                  const WatermarkResponse& response);

 private:
  struct Witness {
    uint64_t index = 0;
    uint64_t round = 0;
  };

  void commit_through(uint64_t index);
  uint64_t get_witnessed_index(const Witness& witness) const;
  void commit_witnessed_entries();
  void commit_unanimous_entries();
  void request_watermark();

  CoreState& state_;
  Followers& followers_;
  uint64_t first_index_;
  // The durable raises that wait for step 3, and a pending one.
  std::deque<Witness> witnesses_;
  Witness pending_witness_;
  // The last index that a witness has received, and that it holds durably.
  uint64_t received_index_;
  uint64_t raised_index_;
  // The start of the first request since a witness last accepted a raise.
  std::optional<TimePoint> silence_start_time_;
  // The earliest next request. kNoDeadline while one is in flight.
  TimePoint request_time_{};
  // When a raise is due without a new entry.
  TimePoint refresh_time_{};
};

}  // namespace arenafs::raft
