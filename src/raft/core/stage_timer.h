#pragma once

#include <deque>

#include "base/metrics.h"

namespace arenafs::raft {

// Records how long each entry of a leader's log takes to complete one stage.
class StageTimer {
 public:
  // Times the entries after `last_index`.
  StageTimer(LatencyHistogram& histogram, uint64_t last_index)
      : histogram_(histogram), last_index_(last_index) {}

  // The entries up to `last_index` exist, and those up to `completed_index`
  // have completed the stage.
  void record_progress(uint64_t last_index, uint64_t completed_index,
                       TimePoint now) {
    if (last_index > last_index_ && batches_.size() < kMaxBatchCount)
      batches_.push_back({last_index, last_index - last_index_, now});
    last_index_ = last_index;
    while (!batches_.empty() &&
           batches_.front().last_index <= completed_index) {
      histogram_.record_duration(now - batches_.front().start_time,
                                 batches_.front().entry_count);
      batches_.pop_front();
    }
  }

 private:
  struct Batch {
    uint64_t last_index = 0;
    uint64_t entry_count = 0;
    TimePoint start_time;
  };

  // Further entries are not timed.
  static constexpr size_t kMaxBatchCount = 4096;

  LatencyHistogram& histogram_;
  uint64_t last_index_;
  std::deque<Batch> batches_;
};

}  // namespace arenafs::raft
