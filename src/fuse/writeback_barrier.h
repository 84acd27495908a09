#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/identifiers.h"
#include "fuse/own_mount.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// Writes dirty pages back without dropping them, and waits for that. Kernels
// that write back a copy of a page regard the page as clean at once, so an
// invalidation does not wait for it.
class WritebackBarrier {
 public:
  explicit WritebackBarrier(SystemRuntime& runtime) : runtime_(runtime) {}

  void set_mount(MountLocation mount) { mount_ = std::move(mount); }
  // Ends the calls on the mount. Requests must still be served.
  Task<void> stop();

  // Call them around the client's write of each written-back range.
  void begin_write(InodeId inode_id) { ++write_counts_[inode_id]; }
  void end_write(InodeId inode_id);

  // Completes once the client has every earlier store. Returns false if the
  // daemon cannot open the inode, and then covers only the requests already
  // read. `is_inode_locked` says whether the caller's request holds the inode's
  // lock, in which case writes that the kernel still queues are not covered.
  Task<bool> write_back_pages(InodeId inode_id, bool is_inode_locked);

 private:
  enum class Progress { kRunning, kSynced, kClosed, kFailed };

  Task<void> wait_for_thread(std::shared_ptr<std::atomic<Progress>> progress);

  SystemRuntime& runtime_;
  MountLocation mount_;
  absl::flat_hash_map<InodeId, uint64_t> write_counts_;
  Condition write_ended_{runtime_};
  uint64_t thread_count_ = 0;
  Condition thread_polled_{runtime_};
  bool is_stopped_ = false;
};

}  // namespace arenafs::fuse
