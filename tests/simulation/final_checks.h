#pragma once

#include "tests/simulation/cluster.h"

namespace arenafs {

// Run this after the last fault has ended and every file is closed. It checks
// that every client reads every file whole, and can write and lock; that
// deleting everything frees all space; that every replica catches up; and that
// the history of the run is linearizable. It reports to the cluster's checkers.
void run_final_checks(Cluster& cluster);

}  // namespace arenafs
