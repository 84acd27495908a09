#pragma once

#include "tests/simulation/cluster.h"

namespace arenafs {

// Run this after the last fault has ended and every file is closed. It checks
// that every client reads every file whole, and can write and lock; that
// deleting everything frees all space; that every replica catches up; and that
// the history of the run is linearizable. It reports to the cluster's checkers.
// `after_recovery` runs first, once every client is live.
void run_final_checks(
    Cluster& cluster,
    const std::function<Result<void>()>& after_recovery = nullptr);

}  // namespace arenafs
