#include "metadata/truncation.h"

#include "metadata/extent_map.h"
#include "metadata/file_flags.h"
#include "metadata/inodes.h"
#include "metadata/pending_holes.h"
#include "metadata/trash/entries.h"
#include "protocol/limits.h"

namespace arenafs::metadata {

bool has_truncated_slices(const InodeRow& inode) {
  return has_file_flag(inode, FileFlag::kTruncatedSlices);
}

bool erase_truncated_slices(Context& context, InodeId inode_id) {
  FileEditor editor(context, inode_id);
  InodeRow& inode = editor.get_inode();
  const uint64_t start =
      find_erase_start(context, inode_id, inode.size, kMaxFileSize);
  const std::optional<InodeId> copy_id =
      keep_truncated_slices(context, inode_id, start);
  editor.erase_range(start, kMaxFileSize);
  if (copy_id) retain_inode(context, *copy_id);
  const bool is_complete = start == inode.size;
  // Splits the slice that spans the size, which is zero if there is a copy.
  if (!is_complete && !copy_id) editor.erase_range(inode.size, inode.size + 1);
  set_file_flag(inode, FileFlag::kTruncatedSlices, !is_complete);
  return is_complete;
}

bool erase_unreachable_slices(Context& context, InodeId inode_id) {
  return erase_hidden_slices(context, inode_id) &&
         (!has_truncated_slices(context.state.inodes.get_row(inode_id)) ||
          erase_truncated_slices(context, inode_id));
}

std::optional<proto::MutationResult> resume_abandoned_erasure(
    Context& context, InodeId inode_id) {
  const State& state = context.state;
  if (context.rules_version < 7 ||
      (!find_pending_hole(state, inode_id) &&
       !has_truncated_slices(state.inodes.get_row(inode_id)))) {
    return std::nullopt;
  }
  erase_unreachable_slices(context, inode_id);
  proto::MutationResult result = make_inode_result(state, inode_id);
  result.set_is_partial(true);
  return result;
}

bool resize_file(Context& context, InodeId inode_id, uint64_t size) {
  if (!erase_hidden_slices(context, inode_id)) return false;
  InodeRow& inode = context.state.inodes.edit_row(inode_id);
  if (size >= inode.size && has_truncated_slices(inode) &&
      !erase_truncated_slices(context, inode_id)) {
    return false;
  }
  if (size == inode.size) return true;
  set_file_size(context, inode_id, inode, size);
  return erase_truncated_slices(context, inode_id);
}

}  // namespace arenafs::metadata
