// The read-only comparison that each pass and fsck run.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "scrubber/cluster_access.h"
#include "scrubber/space_comparison.h"

namespace arenafs::scrubber {

// Describes the metadata at `log_index`.
struct CheckReport {
  uint64_t log_index = 0;
  uint64_t inode_count = 0;
  uint64_t extent_count = 0;
  // The findings in file data that were open.
  uint64_t data_finding_count = 0;
  // Broken invariants, differing digests, damaged files of a replica, and data
  // that a LUN has lost.
  std::vector<std::string> violations;
  uint64_t compared_replica_count = 0;
  // For each replica whose digest or files were not checked: its name and the
  // reason.
  std::vector<std::string> skipped_replicas;
  bool are_digests_equal = true;
  std::vector<ArenaOrphans> orphans;
};

struct CheckOptions {
  // Requires an answer of every LUN, and reads the extents that it reports as
  // unwritten, which is redundant in a pass. Otherwise a LUN's written ranges
  // only identify orphans, and the report omits those of a LUN that fails.
  bool should_verify_holes = false;
  // Optional. Avoids the timeout of a LUN that is known to fail.
  std::function<bool(LunId)> should_skip_lun;
};

// Loads a checkpoint into this process, which needs as much memory as a
// replica. Fails, without a partial report, unless a majority of the replicas
// answers.
Task<Result<CheckReport>> check_metadata(ClusterAccess& access,
                                         CheckOptions options);

}  // namespace arenafs::scrubber
