#pragma once

#include "fuse/file_system.h"

// The kernel unlocks an up-to-date page before it sends a buffered write, so a
// READ can replace that page with one that lacks the data. Any other page that
// the write covers in part stays locked until the reply, and blocks an
// invalidation. No request tells the two apart, but FUSE_NOTIFY_RETRIEVE
// returns the bytes of a page without its lock.
namespace arenafs::fuse {

// Call it right after BufferedIo::record_buffered_write(), with the `data` that
// `thread_id` has written at `offset`. Drops the pages that lack it, and those
// with volatile bytes below `offset` (see KnownSizes). Returns the length of
// the prefix of `data` that no cached page lacks. The rest is in a page that is
// not up to date, and whose invalidation has started.
Task<Result<uint64_t>> drop_replaced_pages(FileSystem& file_system,
                                           InodeId inode_id, uint64_t offset,
                                           ByteSpan data, pid_t thread_id);

// Call it after PageWriter::record_change() for a buffered write that the
// client has refused. Keeps the writeback of a dirty page from committing
// `data`, and reports the stores that `data` can have replaced as lost.
Task<void> drop_refused_data(FileSystem& file_system, InodeId inode_id,
                             uint64_t offset, ByteSpan data);

}  // namespace arenafs::fuse
