#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "fuse/node_table.h"

namespace arenafs::fuse {

// Names of inodes that are not directories, such as those under which a rename
// in progress can have found them. See rename_lookups.h.
class FileNames {
 public:
  using Location = NodeTable::Location;

  struct Name {
    Location location;
    // Distinguishes the lookups of one name.
    uint64_t sequence = 0;
  };

  void add_name(InodeId inode_id, const Location& location);
  // Returns at most `max_count` names of the inode, without `excluded`.
  std::vector<Name> list_names(InodeId inode_id, const Location& excluded,
                               size_t max_count) const;
  // Returns the inode for which `location` was last added, or zero.
  InodeId find_last_inode(const Location& location) const;

  // Does nothing if the name was added again after list_names().
  void remove_name(InodeId inode_id, const Name& name);
  void remove_inode(InodeId inode_id);
  void remove_names(fuse_ino_t parent);

 private:
  friend class StateTransfer;

  absl::btree_map<std::pair<InodeId, Location>, uint64_t> sequences_;
  absl::btree_set<std::pair<Location, InodeId>> inode_ids_;
  uint64_t last_sequence_ = 0;
};

}  // namespace arenafs::fuse
