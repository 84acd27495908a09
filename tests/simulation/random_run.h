#pragma once

#include <cstdint>
#include <string>

namespace arenafs {

struct RunResult {
  // Empty if the run passed.
  std::string violation;
  uint64_t trace_hash = 0;
};

// Derives a cluster, a workload and a fault schedule from `seed`, runs them and
// applies the final checks. `with_maintenance` adds a MaintenanceDriver,
// `with_snapshots` a SnapshotDriver, and `with_removals` a RemovalDriver.
RunResult run_random_cluster(uint64_t seed, uint64_t scrubber_count = 0,
                             bool with_maintenance = false,
                             bool with_failover = false,
                             bool with_snapshots = false,
                             bool with_removals = false);

}  // namespace arenafs
