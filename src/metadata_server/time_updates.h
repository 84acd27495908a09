// Orders a change of a file's modification time after the uncommitted writes of
// another member, whose commit would replace that time.
// See journal/bug-modification-time-of-pending-writes.md.
#pragma once

#include "protocol/mutation.pb.h"
#include "runtime/task.h"

namespace arenafs::metadata_server {

class LeaderTerm;

// Whether `request` sets the time, and not the size, of a file whose write
// lease another member holds.
bool updates_time_of_leased_file(const LeaderTerm& term,
                                 const proto::Mutation& request);

// Asks that member to release the lease, and waits briefly for it. It never
// revokes the lease, because that would drop accepted data.
Task<void> wait_for_earlier_writes(LeaderTerm& term,
                                   const proto::Mutation& request);

}  // namespace arenafs::metadata_server
