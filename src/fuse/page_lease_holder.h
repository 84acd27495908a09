#pragma once

#include <functional>
#include <set>
#include <tuple>

#include "client/client.h"
#include "fuse/call_inspector.h"
#include "fuse/page_notifier.h"

namespace arenafs::fuse {

// Acquires the page lease of each file, and drops the file's pages before it
// releases that lease or once the membership lease has lapsed.
class PageLeaseHolder {
 public:
  struct Hooks {
    std::function<bool(InodeId)> has_mappable_handle;
    // Completes once the client has every page that the kernel has sent.
    std::function<Task<void>(InodeId)> wait_for_page_writes;
  };

  PageLeaseHolder(SystemRuntime& runtime, Client& client, CachedFiles& files,
                  PageNotifier& notifier, WritebackBarrier& barrier,
                  CallInspector& inspector);

  void set_hooks(Hooks hooks) { hooks_ = std::move(hooks); }
  bool needs_exclusive_lease(InodeId inode_id) const {
    return hooks_.has_mappable_handle(inode_id);
  }
  // No later acquisition starts.
  void stop() { is_stopping_ = true; }
  bool is_stopping() const { return is_stopping_; }

  // Starts the acquisition if necessary, and waits briefly for a change of
  // `file`. Fails from `deadline` on.
  Task<Result<void>> poll_page_lease(FilePointer file, TimePoint deadline);
  // For a call that can continue without the lease. Returns true once
  // `is_usable` does, and false if another mount does not yield promptly.
  Task<Result<bool>> try_page_lease(FilePointer file,
                                    std::function<bool()> is_usable);
  // Waits for the shared lease for 0.3 s, or for 3 s while a READ waits too.
  // Returns false at once if the file has or needs the exclusive one.
  Task<bool> try_shared_lease(FilePointer file);
  void recall_lease(InodeId inode_id);
  // Holds the lease that the previous daemon of this mount has acquired.
  void adopt_lease(FilePointer file);

  // Call it for each READ of pages, and keep the result until the reply.
  PageScope register_read(InodeId inode_id, pid_t thread_id);
  // Recalls all leases if the membership lease has lapsed since the last call.
  void check_for_lapse();
  // Delays a request for pages while the membership lease has lapsed, because
  // its failure raises SIGBUS or loses stores. The wait ends one lease period
  // after the lapse, or much later if `is_page_fault` excludes a system call.
  Task<void> wait_for_membership(bool is_page_fault);
  // Delays a request for pages while the store epoch has lapsed under a live
  // lease. Returns false once `is_abandoned` returns true, or the mount stops.
  Task<bool> wait_for_epoch(absl::FunctionRef<bool()> is_abandoned);

 private:
  friend class StateTransfer;

  using LivePeriod = std::tuple<Generation, TimePoint, TimePoint>;

  Task<void> run_lease(FilePointer file);
  Task<void> hold_lease(FilePointer file);
  // Serves READs until a recall, and then drops the pages.
  Task<void> serve_and_drop_pages(FilePointer file);
  // Also ends if the lease stays unused, or the file is closed.
  Task<void> wait_for_recall(FilePointer file);
  // One instruction can need the pages of two files.
  Task<void> wait_for_higher_files(FilePointer file);
  // Whether a write(2) to `file` holds its lock, and waits for a page of its
  // buffer.
  Task<bool> has_faulting_write(FilePointer file);
  // Returns false if, after `timeout`, the holder of the inode's lock can be
  // waiting for a READ.
  Task<bool> wait_for_applied_setattr(FilePointer file, Duration timeout);
  Task<void> release_lease(FilePointer file);
  // Also checks for a lapse if it is running.
  void start_lapse_watch();
  Task<void> run_lapse_watch();

  SystemRuntime& runtime_;
  Client& client_;
  CachedFiles& files_;
  PageNotifier& notifier_;
  WritebackBarrier& barrier_;
  CallInspector& inspector_;
  Hooks hooks_;
  // The thread and the inode of each unanswered READ.
  std::multiset<std::pair<pid_t, InodeId>> reads_;
  // Until then, try_page_lease() starts no acquisition, even after a close.
  std::map<InodeId, TimePoint> next_try_times_;
  // Empty while there is no lease. A pause of the daemon can hide a whole lapse
  // from check_for_lapse(), but changes the period's start time.
  std::optional<LivePeriod> live_period_;
  // When run_lapse_watch() last saw a live lease.
  TimePoint last_live_time_;
  // The longest remainder of the lease that it has seen.
  Duration lease_duration_{};
  bool is_lapse_watch_running_ = false;
  bool is_stopping_ = false;
};

}  // namespace arenafs::fuse
