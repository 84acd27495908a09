// Restores and clones directory snapshots. Both join the cluster as a mount
// while they run, and print their progress on standard error.
#pragma once

#include <optional>
#include <string>

#include "cli/snapshot_client.h"

namespace arenafs {

struct RestoreSummary {
  uint64_t path_count = 0;
  // Holds the directory as it was before a restore, unless nothing differed.
  std::optional<std::string> undo_name;
};

// `subpath` selects a part of the snapshot. It is relative to the directory, or
// empty.
Result<RestoreSummary> restore_snapshot(AdminClient& client,
                                        const SnapshotDirectory& directory,
                                        const std::string& name,
                                        const std::string& subpath);

// `target_path` is as for inspect_path(), and must not exist. It appears once
// the clone is complete.
Result<RestoreSummary> clone_snapshot(AdminClient& client,
                                      const SnapshotDirectory& directory,
                                      const std::string& name,
                                      const std::string& subpath,
                                      const std::string& target_path);

}  // namespace arenafs
