#pragma once

#include <fuse_lowlevel.h>

#include <string>
#include <string_view>
#include <utility>

#include "base/identifiers.h"
#include "base/units.h"
#include "client/lru_cache.h"

namespace arenafs::fuse {

// The low bits of a node ID are the inode ID. The others are zero, except for a
// directory.
inline constexpr int kInodeIdBitCount = 48;

inline InodeId get_inode_id(fuse_ino_t node) {
  return InodeId{node & ((uint64_t{1} << kInodeIdBitCount) - 1)};
}

// Chooses the node IDs by which the kernel knows directories.
//
// If a lookup returns a node that the kernel has cached under another name, the
// kernel moves that entry with its timeout, and fails with ESTALE if any rename
// holds its locks. A node ID therefore depends on the name and on the parent's
// node ID: a directory that another member has renamed becomes a new node.
class NodeTable {
 public:
  // The parent's node ID, and a name in it.
  using Location = std::pair<fuse_ino_t, std::string_view>;

  fuse_ino_t get_node(Location location, InodeId directory_id);
  // Records a rename through this mount, in which the directory keeps its node.
  void record_move(InodeId directory_id, Location source, Location target);

 private:
  struct Move {
    fuse_ino_t parent = 0;
    std::string name;
    fuse_ino_t node = 0;
    // Keeps the old location from yielding `node` again.
    uint64_t salt = 0;
  };

  // An eviction only makes the kernel replace the node.
  LruCache<InodeId, Move> moves_{8 * kMiB};
  uint64_t move_count_ = 0;
};

}  // namespace arenafs::fuse
