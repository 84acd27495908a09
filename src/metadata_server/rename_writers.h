// A crashed member keeps its write leases until its fence. Meanwhile the store
// cannot know that their files lack data, so a rename that publishes one waits.
// See journal/bug-dead-mounts-file-replaces-good-one.md.
#pragma once

#include <vector>

#include "base/identifiers.h"
#include "base/units.h"
#include "protocol/mutation.pb.h"
#include "runtime/task.h"

namespace arenafs::metadata_server {

class LeaderTerm;

// Returns the files with which `request` would replace another one, and whose
// write leases other members hold.
std::vector<InodeId> list_leased_replacements(const LeaderTerm& term,
                                              const proto::Mutation& request);

// If `request` reports a failed close of a file whose write lease its sender
// holds, no renewal ends a rename's wait for that lease.
void record_failed_close(LeaderTerm& term, const proto::Mutation& request);

// Waits until each listed lease has ended, or its holder has renewed its
// membership. Sets `request.has_silent_writer` at `deadline`. Revokes no lease.
// Returns whether the rename must then fail, because such a holder has reported
// a failed close, or its membership lease has expired.
Task<bool> wait_for_rename_writers(LeaderTerm& term, proto::Mutation& request,
                                   TimePoint deadline);

}  // namespace arenafs::metadata_server
