#pragma once

#include <deque>
#include <memory>

#include "metadata/command.pb.h"
#include "metadata_server/barrier.h"

namespace arenafs::metadata_server {

class LeaderTerm;

// An entry that every replica holds can commit before the watermark has durably
// reached it, and a rollback of a majority can then lose it. This holds the
// replies to commits of file data until that is impossible. Their senders
// depend on the array in any case.
class WatermarkWaits {
 public:
  explicit WatermarkWaits(LeaderTerm& term) : term_(term) {}

  // Returns `barrier`, or one that also waits for the watermark.
  BarrierPointer extend_barrier(uint64_t log_index,
                                const proto::Command& command,
                                BarrierPointer barrier);

 private:
  struct Wait {
    uint64_t log_index = 0;
    BarrierPointer barrier;
  };

  Task<void> run_waits(std::shared_ptr<LeaderTerm> term);
  void settle_waits(uint64_t last_index);

  LeaderTerm& term_;
  // In log order. run_waits() runs while it is not empty.
  std::deque<Wait> waits_;
};

}  // namespace arenafs::metadata_server
