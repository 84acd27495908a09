// Makes the writers of files that a rename or a link brings into a quota fetch
// a new allowance. See journal/bug-quota-accounting.md.
#pragma once

#include <vector>

#include "base/identifiers.h"
#include "protocol/mutation.pb.h"
#include "runtime/task.h"

namespace arenafs::metadata_server {

class LeaderTerm;

// Returns the inodes that `request` would bring under another byte limit.
std::vector<InodeId> list_entering_inodes(const LeaderTerm& term,
                                          const proto::Mutation& request);

// Follows that mutation. Waits briefly for the release of the write leases of
// `inode_ids`, and of the files below them.
Task<void> renew_allowances(LeaderTerm& term, std::vector<InodeId> inode_ids);

}  // namespace arenafs::metadata_server
