#pragma once

#include "fuse/cached_file.h"
#include "fuse/kernel_inodes.h"
#include "fuse/transport/reply_writer.h"
#include "fuse/writeback_barrier.h"
#include "protocol/limits.h"

namespace arenafs::fuse {

// How often to check a thread that can be blocked in the kernel.
inline constexpr Duration kBlockedThreadInterval = 1ms;

// Reads and changes the kernel's pages and size of a file. Most of these calls
// can wait for a page's lock, so each runs on another thread.
class PageNotifier {
 public:
  PageNotifier(SystemRuntime& runtime, KernelInodes& inodes,
               WritebackBarrier& barrier, const ReplyWriter& replies)
      : runtime_(runtime),
        inodes_(inodes),
        barrier_(barrier),
        replies_(replies) {}

  Task<void> wait_until_idle();
  uint64_t get_notification_count() const { return notification_count_; }

  // These write the dirty pages that overlap the range to the client, and then
  // drop all that overlap it. The first considers only loaded pages.
  Task<void> drop_pages(FilePointer file, uint64_t offset = 0,
                        uint64_t end_offset = kMaxFileSize);
  Task<void> invalidate_range(FilePointer file, uint64_t offset,
                              uint64_t end_offset);
  // Drops the page with `data` at `offset`, unless their write has locked it.
  Task<void> drop_last_page(FilePointer file, uint64_t offset, ByteSpan data);
  // Waits until no thread can combine a dropped page with a later size.
  Task<void> wait_for_readers(CachedFile& file);
  // Waits until no earlier write can raise the kernel's size.
  Task<CallerSet::Outcome> wait_for_writers(CachedFile& file,
                                            std::function<bool()> is_cancelled);

  // Returns the kernel's size, or nothing if the inode is unreachable.
  Task<std::optional<uint64_t>> probe_size(CachedFile& file);
  void start_size_update(const FilePointer& file, uint64_t size, bool is_raise);
  // Takes and releases the inode's lock, which shows that the kernel has
  // applied the reply to each earlier SETATTR.
  Task<void> pass_inode_lock(FilePointer file);
  // Runs `wait_for_threads`, for threads that have the inode's lock throughout
  // their step. A stack does not show the file, so a pass of that lock also
  // gives kPassed.
  using ThreadWaiter =
      std::function<Task<CallerSet::Outcome>(std::function<bool()>)>;
  Task<CallerSet::Outcome> wait_for_lock_holders(
      FilePointer file, ThreadWaiter wait_for_threads,
      std::function<bool()> is_cancelled);

 private:
  friend class StateTransfer;

  // Returns an O_PATH descriptor or -1. Requires clear_descriptor_table().
  int open_inode(const CachedFile& file) const;
  // Runs `function`, and then ends `scope`.
  Task<void> run_notification(std::function<void()> function, PageScope scope);
  Task<void> run_on_extra_thread(std::function<void()> function);

  SystemRuntime& runtime_;
  KernelInodes& inodes_;
  WritebackBarrier& barrier_;
  const ReplyWriter& replies_;
  // For threads of the runtime.
  Semaphore thread_permits_{runtime_, 16};
  // Each other thread has one until it ends or counts as blocked.
  Semaphore start_permits_{runtime_, 16};
  Semaphore probe_permits_{runtime_, 8};
  uint64_t notification_count_ = 0;
  Condition notification_ended_{runtime_};
};

}  // namespace arenafs::fuse
