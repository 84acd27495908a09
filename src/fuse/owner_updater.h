#pragma once

#include <atomic>

#include "fuse/kernel_inodes.h"
#include "fuse/writeback_barrier.h"

namespace arenafs::fuse {

// Gives the kernel the owner and the group that another mount has set.
//
// The kernel refuses a chmod(2) by its cached owner without a request, and only
// a reply changes that. So a thread of the daemon calls statx(2), and its
// GETATTR gets the kernel's own attributes with the new owner. A query could
// not answer it, because the store reveals the change only after this update.
class OwnerUpdater {
 public:
  OwnerUpdater(SystemRuntime& runtime, KernelInodes& inodes,
               WritebackBarrier& barrier)
      : runtime_(runtime), inodes_(inodes), barrier_(barrier) {}

  // Updates take effect in the order of the calls.
  Task<void> update_owner(InodeId inode_id, uint32_t uid, uint32_t gid);
  // Ends all updates. Requests must still be served.
  Task<void> stop();

  // The requests of that thread must not wait for a query of the inode.
  bool is_updater(pid_t thread_id) const { return thread_id == thread_id_; }
  // Whether make_reply() must answer this GETATTR.
  bool is_update(pid_t thread_id, fuse_ino_t node) const {
    return is_updater(thread_id) && node == node_ && descriptor_ >= 0;
  }
  Task<Result<struct stat>> make_reply(pid_t thread_id);

 private:
  // Requires clear_descriptor_table().
  void request_attributes();

  SystemRuntime& runtime_;
  KernelInodes& inodes_;
  WritebackBarrier& barrier_;
  Semaphore permit_{runtime_, 1};
  bool is_stopped_ = false;
  // The update in progress. `node_` is zero if there is none.
  fuse_ino_t node_ = 0;
  uint32_t uid_ = 0;
  uint32_t gid_ = 0;
  // Its thread, and the inode's descriptor in that thread's table.
  std::atomic<pid_t> thread_id_ = -1;
  std::atomic<int> descriptor_ = -1;
};

}  // namespace arenafs::fuse
