// Chooses where a new grant lies. See journal/placement.md.
#pragma once

#include <optional>

#include "metadata/context.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Returns an arena of the least loaded LUN of the least loaded block server, or
// nothing if none can be granted. The load is the number of recent open grants
// over the free share of the capacity and over `request.lun_rates`. So a slow
// server gets fewer grants, and an emptier one more, unless it is saturated.
// Each grant of the sender multiplies a server's load, to spread its data.
std::optional<GrantableArena> choose_arena(const Context& context,
                                           const proto::AcquireGrant& request);

}  // namespace arenafs::metadata
