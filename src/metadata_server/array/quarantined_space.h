#pragma once

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

enum class Shortage { kArray, kQuota };

// Once a writer has waited for a third of `operation_timeout`, ends the
// mass-expiry delay's hold on the expired members that withhold the space that
// it needs.
void end_fence_holds(LeaderTerm& term, Shortage shortage, Duration wait,
                     TimePoint now);

// Completes the `usage` of a member that waits for the reclaim of deleted
// files. Once that wait is over, `byte_quota` gives the room beside the files
// that are still open. Later deletions do not count, or they could extend the
// wait for ever.
void describe_quota_reclaim(LeaderTerm& term, const proto::Query& request,
                            proto::Usage& usage);

// For statfs and fallocate: counts the arenas of an extended quarantine as
// free, because a writer gets them on demand.
void add_releasable_bytes(const LeaderTerm& term, proto::Usage& usage);

}  // namespace arenafs::metadata_server
