#pragma once

#include "metadata/state.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata {

// Does bounded work. An unknown LUN has no extents.
proto::RecentExtents list_recent_extents(
    const State& state, const proto::ListRecentExtents& request);

}  // namespace arenafs::metadata
