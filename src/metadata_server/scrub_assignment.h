// Divides the work of a scrub pass among the scrubbers. Nothing records the
// division: if two scrubbers verify one batch, the cursor advances once.
#pragma once

#include <cstddef>
#include <set>
#include <vector>

#include "base/identifiers.h"

namespace arenafs::metadata_server {

using LunSet = std::set<LunId>;

// The vectors have one element per scrubber.
struct ScrubAssignment {
  // Starts passes, checks the metadata and reclaims orphans.
  size_t coordinator_index = 0;
  std::vector<std::vector<LunId>> lun_ids;
  // Whether the scrubber has a share of the cap.
  std::vector<bool> is_active;
};

// `unreachable_luns` has one element per scrubber, and at least one. Each LUN
// goes to the least loaded scrubber that reaches it. The coordinator is the
// first scrubber that reaches the most LUNs, and retries those that none does.
ScrubAssignment assign_scrub_work(const std::vector<LunId>& pending_lun_ids,
                                  const std::vector<LunSet>& unreachable_luns);

}  // namespace arenafs::metadata_server
