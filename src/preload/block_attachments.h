// The process's mappings of block caches. No function takes a lock, so each can
// run in a signal handler or in a child of vfork(2). A child of fork(2)
// inherits no mapping.
#pragma once

#include "preload/descriptor_check.h"
#include "shared_cache/block_cache.h"

namespace arenafs::preload {

// Its addresses stay readable for ever. After a detachment they hold zeros.
struct BlockAttachment {
  shared_cache::BlockCache get_cache() const { return {memory, slot_count}; }

  void* memory = nullptr;
  shared_cache::BlockUsage* usage = nullptr;
  uint64_t slot_count = 0;
};

// Attaches to the daemon of `file`, which `descriptor` refers to, if necessary.
// Returns null after a recent failure.
const BlockAttachment* get_block_attachment(int descriptor,
                                            const CheckedDescriptor& file);
// The next call for `device` attaches again.
void detach_block_cache(uint64_t device, const BlockAttachment* attachment);
// For a change of a namespace or of the root directory.
void detach_all_block_caches();

}  // namespace arenafs::preload
