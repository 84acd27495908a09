// Reads the kernel's pages with FUSE_NOTIFY_RETRIEVE, which takes no page lock.
#pragma once

#include "fuse/writeback_barrier.h"

namespace arenafs::fuse {

void add_retrieval_operations(fuse_lowlevel_ops& operations);

// Returns the kernel's bytes of the range, up to its first missing page or its
// size of the file. Some kernels omit a page that is not up to date.
Task<Result<Buffer>> retrieve_pages(Scheduler& scheduler,
                                    const WritebackBarrier& barrier,
                                    InodeId inode_id, uint64_t offset,
                                    uint64_t length);

}  // namespace arenafs::fuse
