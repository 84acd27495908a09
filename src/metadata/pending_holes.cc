#include "metadata/pending_holes.h"

#include "metadata/extent_map.h"

namespace arenafs::metadata {

std::optional<PendingHole> find_pending_hole(const State& state,
                                             InodeId inode_id) {
  // Each lookup of a file and each step of the leader's scan comes here.
  if (state.pending_holes.get_rows().empty()) return std::nullopt;
  const auto rows =
      state.pending_holes.get_range({inode_id, 0}, {inode_id, kMaxUint64});
  if (rows.empty()) return std::nullopt;
  return PendingHole{rows.begin()->first.file_offset, rows.begin()->second};
}

void record_hole(Context& context, InodeId inode_id, uint64_t start,
                 uint64_t erased_start, uint64_t end) {
  State& state = context.state;
  const std::optional<PendingHole> earlier = find_pending_hole(state, inode_id);
  if (earlier && earlier->start >= start && earlier->end <= end) {
    state.pending_holes.erase_row({inode_id, earlier->start});
  } else {
    finish_pending_hole(context, inode_id);
  }
  if (erased_start == start) return;
  // Splits the slice that spans `start`.
  FileEditor(context, inode_id).erase_range(start, start + 1);
  state.pending_holes.put_row({inode_id, start}, erased_start);
}

bool erase_hidden_slices(Context& context, InodeId inode_id) {
  State& state = context.state;
  const std::optional<PendingHole> hole = find_pending_hole(state, inode_id);
  if (!hole) return true;
  const uint64_t start =
      find_erase_start(context, inode_id, hole->start, hole->end);
  FileEditor(context, inode_id).erase_range(start, hole->end);
  if (start != hole->start) return false;
  state.pending_holes.erase_row({inode_id, start});
  return true;
}

void finish_pending_hole(Context& context, InodeId inode_id) {
  while (!erase_hidden_slices(context, inode_id)) continue;
}

}  // namespace arenafs::metadata
