#pragma once

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

enum class Shortage { kArray, kQuota };

// Once a writer has waited for a third of `operation_timeout`, ends the brake's
// hold on the expired members that withhold the space that it needs.
void end_fence_holds(LeaderTerm& term, Shortage shortage, Duration wait,
                     TimePoint now);

}  // namespace arenafs::metadata_server
