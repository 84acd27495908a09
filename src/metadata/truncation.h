// The resizing of files with more slices than one command may erase.
//
// The size changes in one command. Until later commands have erased the slices
// above it, the file is marked, and it neither grows nor gets a write lease
// other than that of the truncating member. See
// journal/bug-partial-truncation.md.
#pragma once

#include <optional>

#include "metadata/context.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Whether slices can start at or above the size of the file.
bool has_truncated_slices(const InodeRow& inode);

// Erases up to kMaxErasedSliceCount slices above the size of a regular file.
// Returns false if more remain.
bool erase_truncated_slices(Context& context, InodeId inode_id);

// Takes one step of an unfinished hole or truncation. Returns false if more
// remain.
bool erase_unreachable_slices(Context& context, InodeId inode_id);

// Precedes a write under a lease whose holder can have abandoned its own hole
// or truncation. If so, takes one step of that, and returns the result that
// makes the sender repeat the write.
std::optional<proto::MutationResult> resume_abandoned_erasure(Context& context,
                                                              InodeId inode_id);

// Returns false if slices remain above the size, so that the command must be
// repeated. A growth takes effect only once none remain.
bool resize_file(Context& context, InodeId inode_id, uint64_t size);

}  // namespace arenafs::metadata
