// The totals of each directory's subtree. Every inode with a name is charged to
// one directory, and counts there and in all its ancestors. The totals are not
// attributes, so changing them recalls no cache key. See docs/quotas.md.
#pragma once

#include <cstdint>

#include "metadata/directories.h"

namespace arenafs::metadata {

// The effect of a change of names on the charge of one inode. Plan it before
// that change.
struct Transfer {
  InodeId inode_id{};
  // The inode, and for a directory also its subtree.
  Totals totals;
  // The directories that are charged before and after. Zero means none.
  InodeId source_id{};
  InodeId target_id{};
  // Afterwards.
  bool has_several_links = false;
  // The directories that lose and gain the name. Zero means none.
  InodeId old_parent_id{};
  InodeId new_parent_id{};
};

// The inode gets a further name in `parent_id`. A new inode may have no id yet.
Transfer plan_link(const State& state, InodeId inode_id, const InodeRow& inode,
                   InodeId parent_id);
// The present name `slot` moves to `parent_id`, or is removed if that is zero.
Transfer plan_move(const State& state, const EntrySlot& slot,
                   InodeId parent_id);
void apply_transfer(State& state, const Transfer& transfer);

// Charges a file without links to the innermost directory with a quota among
// `directory_id` and its ancestors, if there is one.
void charge_unlinked_file(State& state, InodeId inode_id, InodeId directory_id);
// Must precede the next link of a file without links, and its reclaim.
void release_unlinked_file(State& state, InodeId inode_id);

// Returns the directory to which an inode is charged: for a directory its
// parent. Zero for the root and for an uncharged inode without links.
InodeId find_charged_directory(const State& state, InodeId inode_id);

// Whether the inode is `root_id`, or is charged to a directory in its subtree.
bool is_in_subtree(const State& state, InodeId inode_id, InodeId root_id);

// Calls visit(id, totals, quota) for the directory and each of its ancestors
// that has a quota, from the inside out. `directory_id` may be zero.
template <typename Visitor>
void visit_quotas(const State& state, InodeId directory_id, Visitor visit) {
  while (directory_id != InodeId{}) {
    const DirectoryRow& directory = state.directories.get_row(directory_id);
    if (const QuotaRow* quota = state.quotas.find_row(directory_id)) {
      visit(directory_id, directory.totals, *quota);
    }
    directory_id = directory.parent_id;
  }
}

// Adds `byte_count`, modulo 2^64, to the charge of a file.
void add_file_bytes(State& state, InodeId inode_id, uint64_t byte_count);

}  // namespace arenafs::metadata
