// Chooses where a new grant lies. See journal/placement.md.
#pragma once

#include <optional>

#include "metadata/context.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Returns an arena of the least loaded LUN of the least loaded block server, or
// nothing if none can be granted. The load is the number of recent open grants
// over the free share of the capacity. A slow server keeps its grants for
// longer, so it gets fewer; an emptier one gets more, unless it is saturated.
std::optional<GrantableArena> choose_arena(const Context& context,
                                           const proto::AcquireGrant& request);

}  // namespace arenafs::metadata
