// The resizing of files with more slices than one command may erase.
//
// The size changes in one command. Until later commands have erased the slices
// above it, the file is marked, and it neither grows nor gets a write lease
// other than that of the truncating member. See
// journal/bug-partial-truncation.md.
#pragma once

#include "metadata/context.h"

namespace arenafs::metadata {

// Whether slices can start at or above the size of the file.
bool has_truncated_slices(const InodeRow& inode);

// Erases up to kMaxErasedSliceCount slices above the size of a regular file.
// Returns false if more remain.
bool erase_truncated_slices(Context& context, InodeId inode_id);

// Returns false if slices remain above the size, so that the command must be
// repeated. A growth takes effect only once none remain.
bool resize_file(Context& context, InodeId inode_id, uint64_t size);

}  // namespace arenafs::metadata
