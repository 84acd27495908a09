#include "metadata/directory_depth.h"

#include <absl/container/flat_hash_map.h>

namespace arenafs::metadata {
namespace {

// Returns the levels of the subtree, including the directory itself.
uint64_t get_height(const Indexes& indexes, InodeId directory_id) {
  const auto& counts = indexes.subdirectory_heights;
  const auto next = counts.upper_bound({directory_id, kMaxUint64});
  if (next == counts.begin()) return 1;
  const auto& [parent_id, height] = std::prev(next)->first;
  return parent_id == directory_id ? height + 1 : 1;
}

// Changes the height of one subdirectory of `parent_id`. Zero means absent.
void replace_height(State& state, InodeId parent_id, uint64_t old_height,
                    uint64_t new_height) {
  auto& counts = state.indexes.subdirectory_heights;
  while (parent_id != InodeId{} && old_height != new_height) {
    const uint64_t old_parent_height = get_height(state.indexes, parent_id);
    if (old_height != 0 && --counts[{parent_id, old_height}] == 0)
      counts.erase({parent_id, old_height});
    if (new_height != 0) ++counts[{parent_id, new_height}];
    old_height = old_parent_height;
    new_height = get_height(state.indexes, parent_id);
    parent_id = state.directories.get_row(parent_id).parent_id;
  }
}

}  // namespace

uint64_t compute_depth(const State& state, InodeId directory_id) {
  uint64_t depth = 0;
  for (; directory_id != kRootInodeId; ++depth)
    directory_id = state.directories.get_row(directory_id).parent_id;
  return depth;
}

Result<void> check_depth(const Context& context, const Transfer& transfer) {
  if (context.rules_version < 8 || transfer.totals.directory_count == 0 ||
      transfer.target_id == InodeId{} ||
      transfer.target_id == transfer.source_id) {
    return {};
  }
  const State& state = context.state;
  const uint64_t parent_depth = compute_depth(state, transfer.target_id);
  const uint64_t depth =
      parent_depth + get_height(state.indexes, transfer.inode_id);
  if (depth <= kMaxDirectoryDepth ||
      (transfer.source_id != InodeId{} &&
       parent_depth <= compute_depth(state, transfer.source_id))) {
    return {};
  }
  return make_error(ErrorCode::kNameTooLong,
                    "a directory below parent_id={} would have depth={}, which "
                    "exceeds {}",
                    transfer.target_id, depth, kMaxDirectoryDepth);
}

void transfer_height(State& state, const Transfer& transfer) {
  const uint64_t height = get_height(state.indexes, transfer.inode_id);
  replace_height(state, transfer.target_id, 0, height);
  replace_height(state, transfer.source_id, height, 0);
}

void index_heights(const State& state, Indexes& indexes) {
  // By directory: the subdirectories that are not indexed yet.
  absl::flat_hash_map<InodeId, uint64_t> pending_counts;
  for (const auto& [directory_id, row] : state.directories.get_rows())
    ++pending_counts[row.parent_id];
  for (const auto& [leaf_id, leaf] : state.directories.get_rows()) {
    if (pending_counts.contains(leaf_id)) continue;
    uint64_t height = 1;
    for (const DirectoryRow* row = &leaf;
         row != nullptr && row->parent_id != InodeId{};
         row = state.directories.find_row(row->parent_id)) {
      ++indexes.subdirectory_heights[{row->parent_id, height}];
      if (--pending_counts[row->parent_id] > 0) break;
      height = get_height(indexes, row->parent_id);
    }
  }
}

}  // namespace arenafs::metadata
