#pragma once

#include <vector>

#include "base/identifiers.h"
#include "runtime/task.h"

namespace arenafs::metadata_server {

class LeaderTerm;

// Asks the holders of the write leases of `inode_ids` to release them, and
// waits briefly for that. It revokes none, which would drop accepted data.
Task<void> request_lease_releases(LeaderTerm& term,
                                  std::vector<InodeId> inode_ids);

}  // namespace arenafs::metadata_server
