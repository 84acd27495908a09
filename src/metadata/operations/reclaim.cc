#include <vector>

#include "metadata/directory_depth.h"
#include "metadata/directory_totals.h"
#include "metadata/extended_attributes.h"
#include "metadata/extent_map.h"
#include "metadata/locks.h"
#include "metadata/operations/operations.h"
#include "metadata/size_limit.h"
#include "metadata/state_machine.h"
#include "metadata/trash/entries.h"
#include "metadata/truncation.h"
#include "metadata/write_leases.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

// The updates of totals that cost as much as one erased row.
constexpr size_t kAncestorsPerRow = 16;

// The trash's entry of an unfinished truncation needs the remaining slices.
bool has_truncation_copy(const State& state, InodeId inode_id) {
  return state.truncation_copies.find_row(inode_id) != nullptr;
}

// Returns the number of released rows.
size_t release_inode_locks(Context& context, InodeId inode_id) {
  size_t row_count = 0;
  while (!get_inode_locks(context.state, inode_id).empty()) {
    const Generation holder =
        get_inode_locks(context.state, inode_id).begin()->first.generation;
    row_count += release_locks(context, holder, inode_id);
  }
  return row_count;
}

// Returns the number of rows that it has erased or examined.
size_t reclaim_inode(Context& context, InodeId inode_id,
                     size_t max_slice_count) {
  State& state = context.state;
  release_write_lease(context, inode_id);
  if (has_truncation_copy(state, inode_id)) {
    erase_truncated_slices(context, inode_id);
    return kMaxErasedSliceCount;
  }
  size_t row_count = 0;
  const InodeId* charged_id = state.charged_directories.find_row(inode_id);
  if (charged_id != nullptr && context.rules_version >= 8)
    row_count = compute_depth(state, *charged_id) / kAncestorsPerRow;
  release_unlinked_file(state, inode_id);
  if (find_trash_entry(state, inode_id)) {
    row_count += release_inode_locks(context, inode_id) +
                 retain_inode(context, inode_id);
  } else {
    row_count += erase_inode_rows(context, inode_id, max_slice_count);
    if (state.inodes.find_row(inode_id) != nullptr) return row_count;
  }
  state.indexes.unlinked_inode_ids.erase(inode_id);
  context.effects.reclaimed_inode_ids.push_back(inode_id);
  return row_count;
}

}  // namespace

size_t erase_inode_rows(Context& context, InodeId inode_id,
                        size_t max_slice_count) {
  State& state = context.state;
  const std::vector<FileSlice> slices =
      list_slices(state, inode_id, 0, kMaxFileSize, max_slice_count);
  FileEditor editor(context, inode_id);
  editor.get_inode().is_reclaiming = true;
  if (!slices.empty()) editor.erase_range(0, slices.back().get_end());
  if (editor.get_inode().mapped_bytes > 0) return slices.size();
  size_t row_count = slices.size() + 1 + release_inode_locks(context, inode_id);
  row_count += erase_extended_attributes(state, inode_id);
  state.symlink_targets.erase_row(inode_id);
  state.pending_holes.erase_range({inode_id, 0}, {inode_id, kMaxUint64});
  state.data_losses.erase_row(inode_id);
  state.inodes.erase_row(inode_id);
  return row_count;
}

Result<void> apply_reclaim(Context& context, const proto::Reclaim& request) {
  if (request.inode_ids_size() > kMaxReclaimInodeCount) {
    return make_error(ErrorCode::kInvalidArgument, "inode count={} exceeds {}",
                      request.inode_ids_size(), kMaxReclaimInodeCount);
  }
  size_t row_count = 0;
  // A refused inode must not keep the others from freeing memory.
  Result<void> result;
  for (const uint64_t requested_id : request.inode_ids()) {
    if (row_count >= kReclaimRowLimit) break;
    const InodeId inode_id{requested_id};
    if (!context.state.indexes.unlinked_inode_ids.contains(inode_id)) continue;
    if (!find_trash_entry(context.state, inode_id) ||
        has_truncation_copy(context.state, inode_id)) {
      if (Result<void> check = check_erasure_copies(context, inode_id);
          check.has_error()) {
        result = std::move(check);
        ++row_count;
        continue;
      }
    }
    row_count += reclaim_inode(context, inode_id, kReclaimRowLimit - row_count);
  }
  deduplicate_keys(context.effects);
  return result;
}

}  // namespace arenafs::metadata
