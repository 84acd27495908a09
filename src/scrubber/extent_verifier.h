#pragma once

#include <vector>

#include "scrubber/cluster_access.h"

namespace arenafs::scrubber {

// Returns the runs of checksum blocks of `extent` that are unreadable in each
// of several reads from the medium, or nothing after one clean read. An extent
// that has been freed also looks damaged: the caller must check afterwards that
// it is still referenced. An error means that the LUN gave no answer.
Task<Result<std::vector<proto::Damage>>> verify_extent(ClusterAccess& access,
                                                       proto::Extent extent);

}  // namespace arenafs::scrubber
