#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>

#include "fuse/page_cache.h"
#include "fuse/writeback_barrier.h"

namespace arenafs::fuse {

// The known size of a file is the largest that the kernel certainly has. No
// call on this mount has returned a larger one.
//
// A READ can load bytes above it. The kernel zeroes a page above its own size
// at a writeback and at a resize, without a request, so those bytes are
// volatile (see PageBases). Their pages are dropped before a caller learns a
// size that covers them. See journal/bug-stale-kernel-size.md.
//
// The methods do nothing for an inode that was not added.
class KnownSizes {
 public:
  KnownSizes(SystemRuntime& runtime, Client& client, PageCache& pages,
             WritebackBarrier& barrier)
      : runtime_(runtime), client_(client), pages_(pages), barrier_(barrier) {
    pages.set_size_observer(std::bind_front(&KnownSizes::confirm_size, this));
  }

  // Does nothing if it is repeated.
  void add_inode(InodeId inode_id, uint64_t size);
  void remove_inode(InodeId inode_id) { files_.erase(inode_id); }

  // Call it for a READ of pages whose reply has `data_length` bytes. Returns
  // the offset from which they are volatile.
  uint64_t record_page_read(InodeId inode_id, uint64_t offset, uint64_t length,
                            uint64_t data_length, pid_t thread_id);

  bool has_loaded_pages(InodeId inode_id) const;
  // No cached page has volatile bytes below the result.
  uint64_t get_volatile_offset(InodeId inode_id) const;

  // Call it for each reply, before the page that its size cuts is dropped.
  void observe_attributes(const proto::Attributes& attributes);
  // Call the first before the kernel can receive `size`, and the second once it
  // has applied it. The second waits for page locks.
  Task<void> prepare_size(InodeId inode_id, uint64_t size);
  Task<void> confirm_size(const proto::Attributes& attributes);

  // Call it before a truncation or fallocate(2). After the reply, `thread_id`
  // zeroes the page above the kernel's previous size. Returns whether another
  // member has written there. Those bytes then stay volatile for other threads
  // until confirm_size().
  Task<Result<bool>> prepare_extension(InodeId inode_id, uint64_t size,
                                       pid_t thread_id);
  // Call it after the reply to that request, or its failure.
  void end_extension(InodeId inode_id);
  // Call them before the reply to a change that the kernel applies to its pages
  // itself.
  void record_truncation(InodeId inode_id, uint64_t size);
  void record_extension(InodeId inode_id, uint64_t min_size);
  // The same for a write(2), which can have locked a page. So the drop can be
  // incomplete afterwards, and drop_replaced_pages() must follow.
  Task<void> complete_buffered_write(InodeId inode_id, uint64_t end_offset);
  // Revalidates the file if it has pages. Call it for a request that
  // reveals the size without a refresh.
  Task<Result<void>> revalidate_size(InodeId inode_id);
  // Call it right before the reply to a change that bypasses the pages.
  Task<void> complete_direct_write(InodeId inode_id, uint64_t end_offset);

 private:
  static constexpr uint64_t kNoOffset = UINT64_MAX;

  struct File {
    explicit File(Scheduler& scheduler) : drop_mutex(scheduler, 1) {}

    uint64_t size = 0;
    // Counts the truncations and the extensions, also those without an effect.
    uint64_t update_count = 0;
    bool has_loaded_pages = false;
    // See prepare_extension().
    uint64_t previous_size = kNoOffset;
    pid_t extender_id = 0;
    bool is_extending = false;
    // The data version of the newest confirmed size.
    std::optional<uint64_t> confirmed_version;
    // The sizes in replies with a newer data version, by that version.
    std::map<uint64_t, uint64_t> newer_sizes;
    // This mount's changes can have reached it without a new data version.
    uint64_t local_end = 0;
    // Of the first volatile byte, and of the drop in progress.
    uint64_t volatile_offset = kNoOffset;
    uint64_t drop_offset = kNoOffset;
    // No volatile byte has been above it.
    uint64_t volatile_end = 0;
    Semaphore drop_mutex;
  };

  // Raises the known size, and drops the pages with volatile bytes below it.
  Task<void> raise_size(InodeId inode_id, uint64_t size);
  Task<void> raise_and_notify(InodeId inode_id, uint64_t size,
                              std::shared_ptr<Condition> confirmed);
  Task<void> wait_for_extender(const File& file);
  std::shared_ptr<File> find_file(InodeId inode_id) const;

  SystemRuntime& runtime_;
  Client& client_;
  PageCache& pages_;
  WritebackBarrier& barrier_;
  absl::flat_hash_map<InodeId, std::shared_ptr<File>> files_;
};

}  // namespace arenafs::fuse
