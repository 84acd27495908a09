// Makes paths of a live tree equal to those of a snapshot, without copying
// data.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"

namespace arenafs {

struct TreeRestoreRequest {
  // Two directories: one in a snapshot, and a live one.
  InodeId source_id{};
  InodeId target_id{};
  // Relative to both, which are the empty path. Each is removed from the target
  // if the source lacks it, and else gets the source's version. The contents of
  // a directory change only if they are listed too.
  std::vector<std::string> paths;
  // Those of `paths` that are removed first even if both are directories.
  std::set<std::string> recreated_paths;
  // Others can see the target, so each file is renamed into place.
  bool is_target_visible = true;
  // Receives the number of finished paths.
  std::function<void(uint64_t)> report_progress;
  // Once it returns true, no further path starts, and the restore fails.
  std::function<bool()> is_interrupted;
};

// Returns every path of the tree of `directory_id`.
Task<Result<std::vector<std::string>>> list_tree(Client& client,
                                                 InodeId directory_id);

// Returns the inode of a relative path, or zero. Follows no symbolic link.
Task<Result<InodeId>> resolve_tree_path(Client& client, InodeId directory_id,
                                        std::string path);

// Continues after a path that fails, and then returns the first error. The
// restored names of one inode are hard links again.
Task<Result<void>> restore_tree(Runtime& runtime, Client& client,
                                TreeRestoreRequest request);

// Whether the client's next operation would probably get `error` too.
bool is_membership_error(const Error& error);

}  // namespace arenafs
