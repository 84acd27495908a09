#pragma once

#include "base/result.h"
#include "base/units.h"
#include "raft/log_position.h"
#include "runtime/task.h"

namespace arenafs::raft {

// One monotonic LogPosition, stored outside the replicas. It witnesses the
// entries that commit while a replica lags. Each call makes one attempt and
// returns by `deadline`; the replica paces the retries. Calls may overlap.
class WatermarkStore {
 public:
  virtual ~WatermarkStore() = default;

  // Succeeds as soon as any one block server durably stores `position` or a
  // greater one. It is on the commit path, so it must not wait for the others.
  virtual Task<Result<void>> raise_watermark(LogPosition position,
                                             TimePoint deadline) = 0;

  // Succeeds only if every block server answers, and returns the maximum.
  virtual Task<Result<LogPosition>> read_watermark(TimePoint deadline) = 0;
};

}  // namespace arenafs::raft
