#pragma once

#include "fuse/file_system.h"

// The kernel unlocks an up-to-date page before it sends a buffered write, so a
// READ can replace that page with one that lacks the data. Any other page that
// the write covers in part stays locked until the reply, and blocks an
// invalidation. No request tells the two apart, but FUSE_NOTIFY_RETRIEVE
// returns the bytes of a page without its lock.
namespace arenafs::fuse {

void add_retrieval_operations(fuse_lowlevel_ops& operations);
// `session` must stay valid until its requests have completed.
void set_retrieval_session(fuse_session* session);

// Call it right after BufferedIo::invalidate_replaced_pages(). Completes once
// the kernel has dropped the pages that lack `data`, the write at `offset`.
Task<void> wait_for_replaced_pages(FileSystem& file_system, InodeId inode_id,
                                   uint64_t offset, ByteSpan data);

}  // namespace arenafs::fuse
