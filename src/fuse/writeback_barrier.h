#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/identifiers.h"
#include "fuse/own_mount.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// Waits for the writeback of pages. Kernels that write back a copy of a page
// regard the page as clean at once, so an invalidation does not wait for it.
class WritebackBarrier {
 public:
  explicit WritebackBarrier(SystemRuntime& runtime) : runtime_(runtime) {}

  void set_mount(MountLocation mount) { mount_ = std::move(mount); }
  // Ends the calls on the mount. Requests must still be served.
  Task<void> stop();

  // Call them around the client's write of each written-back range.
  void begin_write(InodeId inode_id) { ++write_counts_[inode_id]; }
  void end_write(InodeId inode_id);

  // Completes once the client has every write that the kernel had started. If
  // the daemon cannot open the inode, it covers only the requests already read.
  Task<void> wait_for_writes(InodeId inode_id);

 private:
  SystemRuntime& runtime_;
  MountLocation mount_;
  absl::flat_hash_map<InodeId, uint64_t> write_counts_;
  Condition write_ended_{runtime_};
  // Each call on the mount blocks two threads.
  Semaphore mutex_{runtime_, 1};
  bool is_stopped_ = false;
};

}  // namespace arenafs::fuse
