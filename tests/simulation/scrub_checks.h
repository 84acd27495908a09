#pragma once

#include "metadata/state.h"
#include "tests/simulation/cluster.h"

namespace arenafs {

// Returns the tables after the latest command of the log.
const metadata::State& get_reference_tables(Cluster& cluster);

// Makes each pass start when the last one ends. A rate of zero is unlimited.
void run_passes_continuously(Cluster& cluster, uint64_t bytes_per_second);

// Waits for `pass_count` passes that start after the call. Returns false after
// a timeout or a violation.
[[nodiscard]] bool wait_for_passes(Cluster& cluster, uint64_t pass_count);

// If scrubbers run, waits for a pass. Then exactly the extents that differ from
// their checksums on the LUN must have findings.
Result<void> check_final_findings(Cluster& cluster);

}  // namespace arenafs
