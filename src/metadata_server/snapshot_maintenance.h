#pragma once

#include <memory>

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

// Runs the schedules of directory snapshots, and prunes the rows of deleted
// ones, until the term ends.
Task<void> run_snapshot_maintenance(std::shared_ptr<LeaderTerm> term);

}  // namespace arenafs::metadata_server
