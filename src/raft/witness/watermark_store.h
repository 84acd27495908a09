#pragma once

#include "base/units.h"
#include "raft/witness/witness_quorum.h"
#include "runtime/task.h"

namespace arenafs::raft {

// Stores the Watermark outside the replicas. It witnesses the terms and entries
// that replicas lack or lose. Each call makes one attempt and returns by
// `deadline`; the replica paces the retries. Calls may overlap.
class WatermarkStore {
 public:
  virtual ~WatermarkStore() = default;

  // Merges `raised_value` into the watermark of the witnesses of
  // `configuration`, or reads it if that is empty. A raise is on the commit
  // path, so it must return as soon as a quorum holds the value.
  //
  // With `must_reload`, a witness reads its LUN after its write. Of a claim and
  // a raise of the position that both do so on one LUN, at least one has the
  // other in its `highest_value`.
  virtual Task<WatermarkResponse> call_witnesses(
      ConfigurationPointer configuration, std::optional<Watermark> raised_value,
      bool must_reload, TimePoint deadline) = 0;

  // Returns the time before which no restored store can start.
  virtual TimePoint get_epoch_expiry() const { return TimePoint::min(); }
  // Replaces that time with the leader's, so that the lease outlasts its term.
  virtual void inherit_epoch_expiry(TimePoint /*expiry*/) {}
};

}  // namespace arenafs::raft
