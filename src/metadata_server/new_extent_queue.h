#pragma once

#include <cstdint>
#include <deque>
#include <set>

#include "base/units.h"
#include "metadata/state.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata_server {

// The extents that scrubbers verify ahead of the pass. The queue is only a
// hint: a later pass covers what an overflow or a change of leader drops.
class NewExtentQueue {
 public:
  // Must receive every mutation that succeeds in the term.
  void record_mutation(const proto::Mutation& mutation, TimePoint now);

  // Removes extents until `max_bytes` of them are still referenced.
  proto::ExtentBatch take_extents(const metadata::State& state,
                                  uint64_t max_bytes);

  bool empty() const {
    return reported_addresses_.empty() && new_extents_.empty();
  }
  TimePoint get_last_commit_time() const { return last_commit_time_; }

 private:
  struct NewExtent {
    uint64_t address = 0;
    uint64_t nonce = 0;
  };

  std::set<uint64_t> reported_addresses_;
  std::deque<NewExtent> new_extents_;
  TimePoint last_commit_time_ = TimePoint::min();
};

}  // namespace arenafs::metadata_server
