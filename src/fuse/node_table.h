#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <fuse_lowlevel.h>

#include <optional>
#include <string>
#include <utility>

#include "base/identifiers.h"

namespace arenafs::fuse {

// The low bits of a node ID are the inode ID. The others are zero, except for
// an alias: a further node of the same inode.
inline constexpr int kInodeIdBitCount = 48;

inline InodeId get_inode_id(fuse_ino_t node) {
  return InodeId{node & ((uint64_t{1} << kInodeIdBitCount) - 1)};
}

inline bool is_alias(fuse_ino_t node) { return node >> kInodeIdBitCount != 0; }

// Records where the kernel holds each directory, and chooses its node ID.
//
// If a lookup returns a node that the kernel has cached under another name, the
// kernel moves that entry with its timeout, and fails with ESTALE if any rename
// holds its locks. A directory that the kernel holds elsewhere therefore gets
// an alias, unless record_move() precedes the reply. A record lasts until the
// kernel forgets its node.
class NodeTable {
 public:
  // The parent's node ID, and a name in it.
  using Location = std::pair<fuse_ino_t, std::string>;

  // Returns the node for a reply with the entry of a directory.
  fuse_ino_t add_lookup(const Location& location, InodeId directory_id);
  // Makes the next add_lookup() at `location` return an alias of `node`.
  void add_alias(const Location& location, fuse_ino_t node);
  // Counts a reply that gives the kernel the directory `node` without a name,
  // or without changing its location.
  void add_unnamed_lookup(fuse_ino_t node);
  void forget_lookups(fuse_ino_t node, uint64_t lookup_count);
  // Call it if a lookup finds that the name is absent, or no directory.
  void clear_entry(const Location& location);
  // Records a move in the kernel, in which the directory keeps its node.
  void record_move(fuse_ino_t node, const Location& target);
  // Records that the kernel marks `node` as dead, after an rmdir or a rename
  // through this mount. If a restore brings the directory back, it gets
  // another.
  void record_removal(fuse_ino_t node);

  // Returns the node of `directory_id` at `location`, or zero.
  fuse_ino_t find_node(const Location& location, InodeId directory_id) const;
  // Returns null unless the kernel holds `node` under a name.
  const Location* find_location(fuse_ino_t node) const;
  // Returns the directory of the last reply for `location`, or zero.
  fuse_ino_t find_last_node(const Location& location) const;
  // Returns the node that `directory_id` got last, or would get first.
  fuse_ino_t get_any_node(InodeId directory_id) const;

  // Returns an alias of `inode_id` that differs from the recent ones.
  fuse_ino_t make_alias(InodeId inode_id);

 private:
  friend class StateTransfer;

  using Key = std::pair<InodeId, fuse_ino_t>;

  struct Directory {
    // Has no parent if only a file handle has reached the node.
    Location location;
    uint64_t lookup_count = 0;
    // The value of `location_count_` when `location` was last set.
    uint64_t sequence = 0;
    bool is_removed = false;
  };

  struct Entry {
    // The latest is last. The others are invalidated, but still referenced.
    absl::InlinedVector<fuse_ino_t, 1> nodes;
    bool is_cleared = false;
  };

  static Key make_key(fuse_ino_t node) { return {get_inode_id(node), node}; }

  fuse_ino_t choose_node(InodeId directory_id);
  Directory& set_location(fuse_ino_t node, const Location& location);
  void remove_from_entry(fuse_ino_t node, const Location& location);

  absl::btree_map<Key, Directory> directories_;
  absl::flat_hash_map<Location, Entry> entries_;
  uint64_t location_count_ = 0;
  uint64_t alias_count_ = 0;
};

}  // namespace arenafs::fuse
