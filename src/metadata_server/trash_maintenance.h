#pragma once

#include <memory>

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

// Purges the entries of the trash that have expired, and the next ones to
// expire while the array or the replicas' memory is short. It also advances
// LeaderTerm::shared_trash.
Task<void> run_trash_maintenance(std::shared_ptr<LeaderTerm> term);

}  // namespace arenafs::metadata_server
