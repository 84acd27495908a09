// The process's mappings of block caches. No function takes a lock, so each can
// run in a signal handler or in a child of vfork(2). A child of fork(2)
// inherits no mapping.
#pragma once

#include <sys/types.h>

#include "preload/descriptor_check.h"
#include "shared_cache/block_cache.h"

namespace arenafs::preload {

// Its addresses stay readable until the end of the AttachmentUse in which it
// was obtained. After a detachment they hold zeros.
struct BlockAttachment {
  shared_cache::BlockCache get_cache() const { return {memory, slot_count}; }

  void* memory = nullptr;
  shared_cache::BlockUsage* usage = nullptr;
  uint64_t slot_count = 0;
  // The effective ID of the thread that has attached.
  uid_t uid = 0;
};

// Delays the unmapping of detached caches.
class AttachmentUse {
 public:
  AttachmentUse();
  AttachmentUse(const AttachmentUse&) = delete;
  ~AttachmentUse();

  // Attaches to the daemon of `file`, which `descriptor` refers to, if
  // necessary. Returns null after a recent failure.
  const BlockAttachment* get_attachment(int descriptor,
                                        const CheckedDescriptor& file) const;

 private:
  // Null if no cache can be attached.
  std::atomic<uint32_t>* use_count_ = nullptr;
};

// The next call for `device` attaches again.
void detach_block_cache(uint64_t device);
// Includes those that other threads are attaching. Keeps errno.
void detach_all_block_caches();
// The same, and the process never attaches again.
void disable_block_caches();

}  // namespace arenafs::preload
