// Holes over more slices than one command may erase.
//
// The first command hides the remaining slices from list_visible_slices(), so
// the whole hole takes effect at once. Later commands erase them, before the
// file gets another write lease or size. A file has at most one pending hole,
// and no slice crosses its bounds. See journal/bug-partial-truncation.md.
#pragma once

#include <optional>

#include "metadata/context.h"

namespace arenafs::metadata {

struct PendingHole {
  uint64_t start = 0;
  uint64_t end = 0;
};

std::optional<PendingHole> find_pending_hole(const State& state,
                                             InodeId inode_id);

// Follows the erasure of [erased_start, end), and hides [start, erased_start).
void record_hole(Context& context, InodeId inode_id, uint64_t start,
                 uint64_t erased_start, uint64_t end);

// Erases up to kMaxErasedSliceCount hidden slices. Returns false if more
// remain.
bool erase_hidden_slices(Context& context, InodeId inode_id);

// Erases all of them. Only a write with a rules_version below 7 finds any. See
// resume_abandoned_erasure().
void finish_pending_hole(Context& context, InodeId inode_id);

}  // namespace arenafs::metadata
