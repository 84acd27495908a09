#pragma once

#include <absl/container/btree_map.h>
#include <fuse_lowlevel.h>

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "client/client.h"
#include "fuse/kernel_inodes.h"
#include "fuse/size_probe.h"
#include "runtime/synchronization.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// Keeps the kernel's size and pages of open regular files coherent with other
// members. A mapping, splice(2) and asynchronous reads use both without a
// request, so they are revalidated periodically, and the pages are dropped when
// the membership lease ends.
//
// An invalidation also detaches the pages that a direct read into a mapping has
// pinned, and so loses that read's data. Invalidate only what has changed.
class PageCache {
 public:
  PageCache(SystemRuntime& runtime, Client& client, KernelInodes& inodes)
      : runtime_(runtime), client_(client), inodes_(inodes) {}

  // `session` must stay valid until stop() has completed.
  void set_session(fuse_session* session) { session_ = session; }
  // Each revalidation awaits `observer` once the kernel has the new size.
  using SizeObserver = std::function<Task<void>(const proto::Attributes&)>;
  void set_size_observer(SizeObserver observer) {
    size_observer_ = std::move(observer);
  }
  // Null after stop().
  fuse_session* get_session() const { return session_; }
  // Writes the dirty pages back and ends all invalidation. Requests must still
  // be served, because an invalidation waits for them.
  Task<void> stop();
  bool is_stopped() const { return session_ == nullptr; }

  // Call them for the first and the last handle of an inode.
  void add_inode(const proto::Attributes& attributes);
  void remove_inode(InodeId inode_id);
  // Records a thread that has a descriptor of the inode.
  void record_opener(InodeId inode_id, pid_t thread_id);
  // Records that the kernel can have pages of an open inode from now on.
  void record_page_use(InodeId inode_id);
  bool can_have_pages(InodeId inode_id) const;
  // Call it right before an open adds its handle. The reply must keep the
  // pages: the kernel would drop them at any later time, when another handle
  // can have pinned them.
  Task<void> prepare_open(const proto::Attributes& attributes,
                          bool must_drop_pages);
  // No page is older than this result of Client::get_remote_data_version().
  uint64_t get_data_version(InodeId inode_id) const;
  // Call it before the reply to a truncation that resulted in `attributes`.
  // `changes_kernel_size` is true if the kernel certainly has another size, and
  // therefore drops every page.
  void record_truncation(const proto::Attributes& attributes,
                         bool changes_kernel_size);

  // Call it before revalidate_pages() for a lock that has been granted.
  // A truncation drops the pages under the inode's lock. They are dropped again
  // only if `passing_inode_lock` fails, because a read can have pinned them.
  Task<void> complete_truncations(InodeId inode_id,
                                  Task<bool> passing_inode_lock);
  // Starts to drop all pages, for a caller that cannot wait for that.
  void request_drop(InodeId inode_id);
  // Completes once the drops that have been requested so far are done.
  Task<void> complete_drops(InodeId inode_id);

  // Updates the size and invalidates the pages if another member has changed
  // the data.
  Task<Result<void>> revalidate_pages(InodeId inode_id);
  // Writes the dirty pages that overlap the range to the client, then drops all
  // that overlap it. A `length` of zero extends to the end.
  Task<void> invalidate_pages(InodeId inode_id, uint64_t offset = 0,
                              uint64_t length = 0);
  // Calls send_minimum_size() on a thread of the runtime. Returns false if
  // invalidations occupy them.
  Task<bool> try_raise_size(InodeId inode_id, uint64_t size);
  // Makes the kernel discard the attributes of the replies to its earlier
  // requests, as every invalidation does. Also drops its ACLs. Does not block.
  void invalidate_attributes(fuse_ino_t node);
  void invalidate_attributes(InodeId inode_id) {
    invalidate_attributes(to_integer(inode_id));
  }

  // Delays a request for pages while the membership lease has lapsed, because
  // its failure raises SIGBUS or loses stores. The wait ends one lease period
  // after the lapse, or much later if `is_page_fault` excludes a system call.
  // With `end_offset`, the pages above it are dropped meanwhile.
  Task<void> wait_for_lease(InodeId inode_id, bool is_page_fault,
                            std::optional<uint64_t> end_offset);

  // Delays a request for pages while the store epoch has lapsed under a live
  // lease, and drops the pages above `end_offset` meanwhile. Returns false
  // once `is_abandoned` returns true, or the mount stops.
  Task<bool> wait_for_epoch(InodeId inode_id,
                            std::optional<uint64_t> end_offset,
                            absl::FunctionRef<bool()> is_abandoned);

  // Call them around each READ of several pages. Those requests take the
  // kernel's background slots, which RELEASE needs too. So the first fails
  // while many make no progress, after which the kernel reads single pages on
  // demand.
  Task<Result<void>> begin_readahead();
  void end_readahead();

 private:
  struct OpenFile {
    explicit OpenFile(Scheduler& scheduler)
        : invalidation_mutex(scheduler, 1) {}

    // One for all handles, and one for each prepare_open().
    uint64_t reference_count = 0;
    uint64_t data_version = 0;
    // The last revalidation could not reach the kernel's inode.
    bool has_unverified_size = false;
    pid_t opener_id = 0;
    bool can_have_pages = false;
    // The truncations that drop the pages, and those that have certainly done
    // so.
    uint64_t truncation_count = 0;
    uint64_t completed_truncation_count = 0;
    bool is_revalidating = false;
    // The invalidations for the end of a lease that have not completed.
    uint64_t expiry_count = 0;
    // The drops of all pages that opens and locks wait for.
    uint64_t requested_drop_count = 0;
    uint64_t completed_drop_count = 0;
    Semaphore invalidation_mutex;
  };

  // Each blocks a thread.
  static constexpr uint64_t kMaxInvalidationCount = 24;

  // Of the kernel's 128 background requests.
  static constexpr uint64_t kMaxReadaheadCount = 96;

  // Returns null unless the inode is an open regular file.
  std::shared_ptr<OpenFile> find_file(InodeId inode_id) const;
  std::vector<InodeId> list_inodes() const;
  Task<void> send_invalidation(InodeId inode_id, uint64_t offset,
                               uint64_t length);
  // As send_invalidation(), which blocked invalidations cannot delay. It can
  // block for as long as a READ waits, so it takes no thread of the runtime.
  Task<void> send_on_new_thread(InodeId inode_id, uint64_t offset,
                                uint64_t length);
  Task<void> send_on_runtime_thread(InodeId inode_id, uint64_t offset,
                                    uint64_t length, Semaphore::Permit permit);
  // Runs `notify`, which can wait for a page's lock, on a thread of the
  // runtime.
  Task<void> run_notification(InodeId inode_id,
                              absl::FunctionRef<void()> notify);
  // For an inode that the daemon cannot refresh. Requires that the pages with
  // zeros above an earlier size were dropped.
  Task<Result<void>> raise_size(InodeId inode_id);
  // An invalidation stops at the page that a waiting READ has locked. If one
  // is pending, this drops the pages above `end_offset`, and resets it.
  void expire_later_pages(InodeId inode_id,
                          std::optional<uint64_t>& end_offset);
  Task<void> run_revalidation();
  Task<void> revalidate_file(InodeId inode_id, std::shared_ptr<OpenFile> file);
  Task<void> run_lease_watch();
  Task<void> expire_pages(InodeId inode_id, std::shared_ptr<OpenFile> file);

  SystemRuntime& runtime_;
  Client& client_;
  KernelInodes& inodes_;
  // Without the privilege, a refresh needs the descriptor of an opener.
  const bool can_open_nodes_ = can_probe_sizes();
  fuse_session* session_ = nullptr;
  SizeObserver size_observer_;
  absl::btree_map<InodeId, std::shared_ptr<OpenFile>> files_;
  // Unset only if the kernel has never had pages of an inode. Inodes share
  // these flags, which are never cleared.
  std::vector<bool> page_use_flags_ = std::vector<bool>(4 * kMiB);
  Semaphore invalidation_permits_{runtime_, kMaxInvalidationCount};
  Semaphore new_thread_permits_{runtime_, kMaxInvalidationCount};
  std::multiset<InodeId> invalidating_inode_ids_;
  Condition invalidation_ended_{runtime_};
  // When run_lease_watch() last saw a live lease.
  TimePoint last_live_time_;
  // The longest remainder of the lease that it has seen.
  Duration lease_duration_{};
  uint64_t readahead_count_ = 0;
  // When a readahead last began.
  TimePoint readahead_time_;
  Condition readahead_ended_{runtime_};
  bool is_stopping_ = false;
  bool is_revalidation_running_ = false;
  bool is_lease_watch_running_ = false;
};

}  // namespace arenafs::fuse
