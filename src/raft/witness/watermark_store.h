#pragma once

#include "base/result.h"
#include "base/units.h"
#include "raft/options.h"
#include "raft/witness/watermark.h"
#include "runtime/task.h"

namespace arenafs::raft {

// Stores the Watermark outside the replicas. It witnesses the terms and entries
// that replicas lack or lose. Each call makes one attempt and returns by
// `deadline`; the replica paces the retries. Calls may overlap.
class WatermarkStore {
 public:
  virtual ~WatermarkStore() = default;

  // Succeeds as soon as any one of `witnesses` has durably merged `watermark`
  // into its own. It is on the commit path, so it must not wait for the others.
  // kWouldBlock if a witness holds it in memory, and is still writing it.
  virtual Task<Result<void>> raise_watermark(Watermark watermark,
                                             std::vector<GroupMember> witnesses,
                                             TimePoint deadline) = 0;

  // Succeeds only if each of `witnesses` answers, and merges the answers.
  virtual Task<Result<Watermark>> read_watermark(
      std::vector<GroupMember> witnesses, TimePoint deadline) = 0;

  virtual WatermarkObservations get_observations() const { return {}; }
};

}  // namespace arenafs::raft
