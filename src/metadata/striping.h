// Decides how widely members spread their data. See journal/striping.md.
#pragma once

#include "metadata/state.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Stripes get shorter with more block servers, as long as the extents of a full
// volume take at most a third of `state_size_limit`, which is 0 for no limit.
// The grants of all members together fit into the unused space.
proto::Striping compute_striping(const State& state, uint64_t state_size_limit);

}  // namespace arenafs::metadata
