#pragma once

#include <string>
#include <vector>

#include "cli/trash_client.h"

namespace arenafs {

struct TrashRestoreResult {
  uint64_t restored_count = 0;
  // Those that another file has taken.
  std::vector<std::string> skipped_paths;
};

// Restores the newest of `entries` for each path, and the deleted directories
// that lead to it. If `replaces_files`, a file with that path moves to the
// trash.
Result<TrashRestoreResult> restore_trash_entries(
    AdminClient& client, const std::vector<proto::TrashEntry>& entries,
    bool replaces_files);

}  // namespace arenafs
