#pragma once

#include <string>
#include <vector>

#include "cli/trash_selection.h"

namespace arenafs {

struct TrashRestoreResult {
  uint64_t restored_count = 0;
  // Those that another file has taken.
  std::vector<std::string> skipped_paths;
  // Those of temporary files and earlier deletions.
  std::vector<std::string> omitted_paths;
};

// Restores the selected entries at or below `volume_path`, and the deleted
// directories that lead to them. Continues after an entry that fails, and then
// returns the first error.
Result<TrashRestoreResult> restore_trash(AdminClient& client,
                                         const std::string& volume_path,
                                         const TrashRestoreOptions& options);

}  // namespace arenafs
