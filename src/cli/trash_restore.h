#pragma once

#include <string>
#include <vector>

#include "cli/trash_client.h"

namespace arenafs {

enum class TrashRestoreMode : uint8_t {
  // Skips the names that are in use.
  kKeepFiles,
  // Moves their files to the trash, but skips the paths that a restore has
  // replaced already, so that a repetition does not undo it.
  kReplaceFiles,
  // Restores only the paths that a restore has replaced.
  kUndoReplacements,
  // Restores every path.
  kSwapFiles,
};

struct TrashRestoreResult {
  uint64_t restored_count = 0;
  // Those that another file has taken.
  std::vector<std::string> skipped_paths;
};

// Restores the newest of `entries` for each path, and the deleted directories
// that lead to it. Continues after a path that fails, and then returns the
// first error.
Result<TrashRestoreResult> restore_trash_entries(
    AdminClient& client, const std::vector<proto::TrashEntry>& entries,
    TrashRestoreMode mode);

}  // namespace arenafs
