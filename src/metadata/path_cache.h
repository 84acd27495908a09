#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "metadata/state.h"

namespace arenafs::metadata {

// Resolves many paths, and visits each directory once. No name may change
// during its lifetime.
class PathCache {
 public:
  explicit PathCache(const State& state) : state_(state) {}

  // Returns truncate_path() of find_path().
  std::optional<std::string> find_truncated_path(InodeId inode_id);

 private:
  const State& state_;
  std::deque<std::string> buffers_;
  // Each is a path, or a suffix of it that is too long for truncate_path().
  absl::flat_hash_map<InodeId, std::string_view> paths_{{kRootInodeId, ""}};
};

}  // namespace arenafs::metadata
