#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "base/identifiers.h"
#include "fuse/descriptor_index.h"
#include "fuse/own_mount.h"
#include "fuse/sync_barrier.h"
#include "system/kernel_features.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// Writes dirty pages back without dropping them, and waits for that. Kernels
// that write back a copy of a page regard the page as clean at once, so an
// invalidation does not wait for it.
class WritebackBarrier {
 public:
  explicit WritebackBarrier(SystemRuntime& runtime) : runtime_(runtime) {}

  // `session` must stay valid until stop().
  void set_mount(MountLocation mount, fuse_session* session,
                 SyncBarrier& sync_barrier) {
    session_ = session;
    sync_barrier_ = &sync_barrier;
    mount_ = std::move(mount);
  }
  const MountLocation& get_mount() const { return mount_; }
  std::shared_ptr<DescriptorIndex> get_descriptors() const {
    return descriptors_;
  }
  // Ends the calls on the mount. Requests must still be served.
  Task<void> stop();
  bool is_stopped() const { return session_ == nullptr; }
  fuse_session* get_session() const { return session_; }

  // Call them around the client's write of each written-back range, and around
  // the time that its request spends in the WriteSpool.
  void begin_write(InodeId inode_id) { ++write_counts_[inode_id]; }
  void end_write(InodeId inode_id);
  Task<void> wait_for_writes(InodeId inode_id);
  bool has_page_copies() const { return has_page_copies_; }
  // Waits for the page copies that the kernel has queued, except those that the
  // holder of the inode's lock blocks.
  Task<void> wait_for_page_copies(InodeId inode_id);

  // Completes once the client has every earlier store. Returns false if the
  // daemon cannot open the inode, or would break an F_SETLEASE lease of
  // `caller_id`, and then covers only the requests already read.
  // `is_inode_locked` says whether the caller's request holds the inode's lock,
  // in which case writes that the kernel still queues are not covered.
  Task<bool> write_back_pages(InodeId inode_id, pid_t caller_id,
                              bool is_inode_locked);
  // Makes the kernel send the dirty pages of the whole mount in concurrent
  // requests. Needs no privilege, opens no file and does not wait.
  void start_mount_writeback();

  enum class Progress { kRunning, kSynced, kClosed, kFailed };
  using SharedProgress = std::shared_ptr<std::atomic<Progress>>;

  // `function` must end with kClosed or kFailed. The result is kFailed if no
  // thread
  // can be started, or after stop().
  SharedProgress start_thread(std::function<void(SharedProgress)> function);
  Task<void> wait_for_progress(SharedProgress progress, Progress min_progress,
                               TimePoint deadline = kNoDeadline);

 private:
  friend class StateTransfer;

  struct Thread {
    explicit Thread(Scheduler& scheduler) : advanced(scheduler) {}

    Progress last_progress = Progress::kRunning;
    Condition advanced;
  };

  // One task polls all threads, and wakes only the waiters of those that have
  // advanced.
  Task<void> poll_threads();
  Task<void> run_mount_writeback();

  SystemRuntime& runtime_;
  MountLocation mount_;
  fuse_session* session_ = nullptr;
  SyncBarrier* sync_barrier_ = nullptr;
  const std::shared_ptr<DescriptorIndex> descriptors_ =
      std::make_shared<DescriptorIndex>();
  absl::flat_hash_map<InodeId, uint64_t> write_counts_;
  // For each wait_for_page_copies(), whether a write has ended.
  std::multimap<InodeId, bool> copy_waits_;
  Condition write_ended_{runtime_};
  std::map<SharedProgress, Thread> threads_;
  uint64_t thread_count_ = 0;
  Duration poll_interval_{};
  Condition thread_count_changed_{runtime_};
  bool is_mount_writeback_due_ = false;
  bool is_mount_writeback_running_ = false;
  const bool has_page_copies_ =
      !may_use_newer_kernel_features() || is_kernel_older_than("6.16");
};

}  // namespace arenafs::fuse
