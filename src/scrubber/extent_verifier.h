#pragma once

#include <vector>

#include "scrubber/cluster_access.h"

namespace arenafs::scrubber {

struct ExtentVerdict {
  std::vector<proto::Damage> damages;
  // The data after the last damage has not been read.
  bool is_incomplete = false;
};

// Returns the runs of checksum blocks of `extent` that are unreadable in each
// of several reads from the medium, or nothing after one clean read. An extent
// that has been freed also looks damaged: the caller must check afterwards that
// it is still referenced. An error means that the LUN gave no answer.
// With `stops_at_slow_error`, sectors that take seconds to fail give an
// incomplete verdict instead of a wait of minutes.
Task<Result<ExtentVerdict>> verify_extent(ClusterAccess& access,
                                          proto::Extent extent,
                                          bool stops_at_slow_error);

}  // namespace arenafs::scrubber
