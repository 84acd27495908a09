// Only a witness can tell that a restore has replaced this store, so members
// are served only for TimerConfig::store_epoch_lease after its last answer.
// Membership and administration go on without that lease.
#pragma once

#include "base/result.h"
#include "base/units.h"
#include "metadata/command.pb.h"
#include "runtime/task.h"

namespace arenafs::metadata_server {

class LeaderTerm;

// Whether an application relies on the effect of `mutation`.
bool needs_epoch_lease(const proto::Mutation& mutation);

TimePoint get_epoch_expiry(const LeaderTerm& term);
bool has_epoch_lease(const LeaderTerm& term);
// After kMaxServerWait it fails with kSuspended, which members retry. Success
// implies that the term is active.
Task<Result<void>> wait_for_epoch_lease(LeaderTerm& term);

}  // namespace arenafs::metadata_server
