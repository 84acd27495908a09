// The part of the trash that lies at or below one path, as a tree.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/admin_client.h"
#include "protocol/trash.pb.h"

namespace arenafs {

// One path. Several directories can have had it in turn.
struct TrashNode {
  size_t parent_index = 0;
  std::string name;
  // For output only, because truncate_path() shortens it.
  std::string path;
  std::optional<proto::Attributes> live_directory;
  // Oldest first.
  std::vector<proto::TrashEntry> entries;
  std::map<std::string, size_t> child_indexes;
};

struct TrashTree {
  // The root, the other ancestors of the path, the path, and its descendants.
  std::deque<TrashNode> nodes;
  // That of the path.
  size_t top_index = 0;
  // The node of each live or deleted directory, by its inode id.
  absl::flat_hash_map<uint64_t, size_t> directory_indexes;
};

// `volume_path` is normalized, and starts at the root. The store visits no
// entry of another path.
Result<TrashTree> fetch_trash_tree(AdminClient& client,
                                   const std::string& volume_path);

// Returns nothing unless `name` is a live directory.
Result<std::optional<proto::Attributes>> fetch_subdirectory(
    AdminClient& client, uint64_t parent_id, const std::string& name);

Result<proto::TrashResponse> send_trash_request(AdminClient& client,
                                                proto::TrashRequest request);

}  // namespace arenafs
