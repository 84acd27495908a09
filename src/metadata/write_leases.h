// The exclusive right to change the data of a file.
#pragma once

#include "base/result.h"
#include "metadata/context.h"

namespace arenafs::metadata {

// kWouldBlock if a member other than the sender holds the lease.
Result<void> check_lease_available(Context& context, InodeId inode_id);
// The same without the page leases.
Result<void> check_other_writer(Context& context, InodeId inode_id);
// kStaleWriteLease unless the sender holds the lease with `epoch`.
Result<void> check_lease_held(const Context& context, InodeId inode_id,
                              LeaseEpoch epoch);

// Gives an available lease to the sender, and returns its new epoch.
LeaseEpoch assign_write_lease(Context& context, InodeId inode_id);
// Follows a change of the modification time. If another member holds the lease,
// the commits of its earlier writes keep that time.
void record_time_update(Context& context, InodeId inode_id);
// Returns Attributes.time_update_ns.
int64_t find_time_update_ns(const State& state, InodeId inode_id);
// Whether such a change has followed a write at `write_time`.
bool precedes_time_update(const State& state, InodeId inode_id,
                          Time write_time);

// Releases the lease, whoever holds it, if anybody does.
void release_write_lease(Context& context, InodeId inode_id);

}  // namespace arenafs::metadata
