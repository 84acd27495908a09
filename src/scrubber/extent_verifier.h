#pragma once

#include <vector>

#include "scrubber/cluster_access.h"

namespace arenafs::scrubber {

struct Verification {
  // The runs of checksum blocks that are unreadable in each of several reads
  // from the medium. Empty after one clean read.
  std::vector<proto::Damage> damages;
  // As in LunScrubResponse.
  uint64_t busy_lun_size = 0;
};

// An extent that has been freed also looks damaged: the caller must check
// afterwards that it is still referenced. An error means that the LUN gave no
// answer.
Task<Result<Verification>> verify_extent(ClusterAccess& access,
                                         proto::Extent extent);

}  // namespace arenafs::scrubber
