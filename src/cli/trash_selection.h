// Chooses the entries that `trash restore` restores. See docs/trash.md.
#pragma once

#include <functional>
#include <vector>

#include "cli/trash_tree.h"

namespace arenafs {

enum class TrashRestoreMode : uint8_t {
  // Skips the names that are in use.
  kKeepFiles,
  // Moves their files to the trash.
  kReplaceFiles,
  // Restores only the files that a restore has replaced.
  kUndoReplacements,
};

struct TrashRestoreOptions {
  TrashRestoreMode mode = TrashRestoreMode::kKeepFiles;
  // Only entries that satisfy it are restored, and the directories above them.
  std::function<bool(const proto::TrashEntry&)> filter;
  // `filter` accepts one id.
  bool names_one_entry = false;
  // Also what preceded the latest removal of a directory.
  bool includes_earlier_deletions = false;
};

// Points into a TrashTree.
struct TrashSelection {
  struct Item {
    size_t node_index = 0;
    const proto::TrashEntry* entry = nullptr;
    // As in proto::TrashCommand::Restore.
    uint64_t superseded_id = 0;
  };

  // A directory precedes its contents, and a name those that start with it.
  std::vector<Item> items;
  // The user has named the only item.
  bool is_one_entry = false;
  // The nodes that have only temporary files or earlier deletions.
  std::vector<size_t> omitted_indexes;
};

// The restore of any of the items leaves the selection of the others as it is,
// and adds none. kNotFound if no entry satisfies the filter.
Result<TrashSelection> select_trash_entries(const TrashTree& tree,
                                            const TrashRestoreOptions& options);

}  // namespace arenafs
