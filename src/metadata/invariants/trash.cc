#include "metadata/invariants/invariants.h"
#include "metadata/truncation.h"

namespace arenafs::metadata {

void check_trash(const State& state, Violations& violations) {
  absl::btree_set<InodeId> inode_ids;
  for (const auto& [id, row] : state.trash_entries.get_rows())
    inode_ids.insert(row.inode_id);
  for (const auto& [id, row] : state.trash_entries.get_rows()) {
    const InodeRow* inode = state.inodes.find_row(row.inode_id);
    violations.expect_true(
        inode != nullptr &&
            inode->is_reclaiming ==
                (state.retained_inodes.find_row(row.inode_id) != nullptr),
        "trash entry id={} has inode_id={}, which is missing or being erased",
        to_integer(id), row.inode_id);
    violations.expect_harmless(
        state.directories.find_row(row.parent_id) != nullptr ||
            inode_ids.contains(row.parent_id),
        "trash entry id={} has no parent with parent_id={}", to_integer(id),
        row.parent_id);
  }
  for (const auto& [inode_id, byte_count] : state.retained_inodes.get_rows()) {
    violations.expect_harmless(inode_ids.contains(inode_id),
                               "retained inode_id={} has no trash entry",
                               inode_id);
  }
  for (const auto& [inode_id, copy_id] : state.truncation_copies.get_rows()) {
    const InodeRow* inode = state.inodes.find_row(inode_id);
    violations.expect_true(
        inode != nullptr && has_truncated_slices(*inode),
        "inode_id={} has a copy in the trash and no unfinished truncation",
        inode_id);
  }
  for (const auto& [inode_id, seconds] : state.trash_policies.get_rows()) {
    violations.expect_harmless(state.directories.find_row(inode_id) != nullptr,
                               "trash policy of inode_id={} has no directory",
                               inode_id);
  }
}

}  // namespace arenafs::metadata
