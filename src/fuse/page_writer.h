#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <set>

#include "fuse/mapped_reads.h"
#include "fuse/page_cache.h"
#include "fuse/spool_file.h"
#include "fuse/writeback_barrier.h"

namespace arenafs::fuse {

// Writes the dirty pages of shared mappings to the client.
//
// All mappings of an inode share its pages. The kernel writes them through any
// mapped handle, reports a failure to whichever descriptor is closed first, and
// keeps the refused page. So failures are tracked by inode here. See
// journal/bug-lost-mapped-stores.md and journal/bug-page-undoes-write.md.
//
// A mappable handle is one that was opened with O_RDWR. The methods do nothing
// for an inode without one.
class PageWriter {
 public:
  PageWriter(SystemRuntime& runtime, Client& client, PageCache& pages,
             WritebackBarrier& barrier);

  // Call them for each mappable handle. The second must complete before the
  // client closes the handle.
  void add_handle(InodeId inode_id, FileHandle* handle, pid_t opener_id);
  Task<void> remove_handle(InodeId inode_id, FileHandle* handle);
  bool has_mappable_handle(InodeId inode_id) const {
    return files_.contains(inode_id);
  }
  bool has_mappable_handles() const { return !files_.empty(); }
  // Returns the last failure to write a page since the previous call.
  std::optional<Error> take_last_failure() {
    return std::exchange(last_failure_, std::nullopt);
  }
  bool has_written_pages(InodeId inode_id) const;
  bool can_have_dirty_pages(InodeId inode_id) const {
    return has_mappable_handle(inode_id) && pages_.can_have_pages(inode_id);
  }
  // Whether a mappable handle refuses all writes.
  bool has_write_error(InodeId inode_id) const;
  // The kernel then zeroes and drops pages without a writeback.
  void record_truncation(InodeId inode_id, uint64_t size) {
    held_pages_.forget_pages(inode_id, size);
  }
  // Call it before an open adds its handle.
  Task<void> prepare_open(InodeId inode_id);
  // Completes once the client has every earlier store. See WritebackBarrier.
  // If the daemon cannot open the file, it drops the pages of the range
  // instead, which covers only their stores. A `length` of zero extends to the
  // end.
  Task<Result<void>> write_back_pages(InodeId inode_id, pid_t caller_id,
                                      bool is_inode_locked, uint64_t offset = 0,
                                      uint64_t length = 0);

  // Call it with the reply to each READ that fills pages.
  void record_page_read(InodeId inode_id, uint64_t offset, uint64_t length,
                        const BufferList& data);
  // Call it with the reply to each other READ. See MappedReads.
  Task<Result<void>> prepare_direct_read(CallInspector& inspector,
                                         MappedReads::Read read,
                                         const BufferList& data);
  Task<void> stop_mapped_reads() { return mapped_reads_.stop(); }

  // Call them around a write(2) through the page cache. No writeback commits
  // its bytes meanwhile, because it can be refused. The second can be repeated.
  void begin_buffered_write(InodeId inode_id, uint64_t offset, uint64_t length);
  void end_buffered_write(InodeId inode_id, const Result<void>& result);

  // Serves a WRITE of dirty pages. While the membership lease has lapsed, keeps
  // them in memory or in a local file until it returns.
  Task<Result<void>> write_pages(InodeId inode_id, FileHandle* handle,
                                 uint64_t offset, Buffer data);
  // Waits until the client has the pages that were kept, which every
  // other access to the data must follow. Fails while the lease has lapsed.
  Task<Result<void>> wait_for_deferred_pages(InodeId inode_id);
  // Drops those pages if the lease has lapsed, and otherwise waits for them.
  Task<void> settle_deferred_pages(InodeId inode_id);
  Task<void> settle_all_deferred_pages();
  bool has_deferred_pages() const;
  // Call it before `lock` is requested through any `handle`.
  void record_lock(InodeId inode_id, FileHandle* handle,
                   const proto::FileLock& lock);
  // Call it before the client closes any `handle`.
  void forget_locks(InodeId inode_id, FileHandle* handle);
  // Fails if stores can have been lost since the first lock of `handle` or, if
  // it has none, of another handle of `owner`. For a mappable handle, those
  // since its open count.
  Task<Result<void>> complete_unlock(InodeId inode_id, FileHandle* handle,
                                     uint64_t owner);
  // Call it before the reply to a read. Fails if stores have been lost since a
  // mappable `handle` was opened, because the read would miss them.
  Result<void> check_lost_stores(InodeId inode_id, FileHandle* handle) const;
  // Call it before a flush of any `handle`. Fails if stores can have been lost
  // since a mappable `handle` was opened. With `releases_locks`, no earlier
  // store reaches the client afterwards.
  Task<Result<void>> prepare_flush(InodeId inode_id, FileHandle* handle,
                                   bool releases_locks);

 private:
  friend class StateTransfer;

  struct LockingHandle {
    // Of its last lock request.
    uint64_t owner = 0;
    // `failure_count_` at its first lock request, or at its open if it is
    // mappable.
    uint64_t failure_count = 0;
  };

  struct DeferredPages {
    FileHandle* handle = nullptr;
    uint64_t offset = 0;
    uint64_t length = 0;
    // Empty if the bytes are at `spool_offset`.
    Buffer data;
    uint64_t spool_offset = 0;
  };

  struct File {
    explicit File(Scheduler& scheduler) : changed(scheduler) {}
    bool has_failed_since_open(FileHandle* handle) const;

    InodeId inode_id{};
    // Maps each handle to `failure_count_` at its open.
    absl::flat_hash_map<FileHandle*, uint64_t> handles;
    // `failure_count_` after `last_failure`.
    uint64_t failure_count = 0;
    Error last_failure{};
    bool is_invalidation_pending = false;
    // The failed handles whose pages are being dropped.
    uint64_t purge_count = 0;
    // For HeldPages::hold_pages().
    absl::flat_hash_map<FileHandle*, pid_t> opener_ids;
    // The range of the current buffered write, and whether a writeback has
    // omitted a part of it.
    uint64_t buffered_offset = 0;
    uint64_t buffered_end = 0;
    bool has_omitted_stores = false;
    bool has_loaded_pages = false;
    bool has_written_pages = false;
    bool has_locks = false;
    std::deque<DeferredPages> deferred_pages;
    bool is_writing_deferred_pages = false;
    // For detect_laundering().
    uint64_t active_write_count = 0;
    uint64_t serial_write_count = 0;
    uint64_t last_write_offset = 0;
    TimePoint last_write_time;
    // Until then, a write has been queued behind one that has timed out.
    TimePoint timeout_expiry = TimePoint::min();
    // The handles that a task uses outside a request of their own.
    std::multiset<FileHandle*> borrowed_handles;
    Condition changed;
  };

  // Keeps a handle open for pages that the kernel has sent through `preferred`,
  // which belongs to any mapping. It is another one if a write of that has
  // failed.
  class BorrowedHandle {
   public:
    BorrowedHandle(File& file, FileHandle* preferred);
    BorrowedHandle(const BorrowedHandle&) = delete;
    ~BorrowedHandle();

    FileHandle* get() const { return *position_; }

   private:
    File& file_;
    std::multiset<FileHandle*>::iterator position_;
  };

  std::shared_ptr<File> find_file(InodeId inode_id) const;
  bool is_live() const;

  // Fails if a mappable handle has lost writes, as every fenced one has.
  static Result<void> check_handles(const File& file);
  Task<Result<void>> write_or_defer(std::shared_ptr<File> file,
                                    FileHandle* handle, uint64_t offset,
                                    Buffer data);
  void record_failure(const std::shared_ptr<File>& file, FileHandle* handle,
                      uint64_t offset, uint64_t length, const Error& error);
  void record_lost_read(InodeId inode_id, uint64_t offset);
  Task<void> wait_for_page_writes(InodeId inode_id);
  // See FailureReporter::PageHooks.
  Task<void> settle_stores(InodeId inode_id);
  Task<void> drop_refused_pages(std::shared_ptr<File> file);
  void detect_laundering(File& file, uint64_t offset, uint64_t length);
  // These two return false if the lease has lapsed before the client took the
  // data, which can then be written again.
  Task<Result<bool>> write_and_commit(std::shared_ptr<File> file,
                                      FileHandle* handle, uint64_t offset,
                                      Buffer data);
  Task<Result<bool>> write_to_client(File& file, FileHandle* handle,
                                     uint64_t offset, Buffer data);
  // Fails if neither the memory nor the spool can hold `data`.
  Result<void> defer_pages(const std::shared_ptr<File>& file,
                           FileHandle* handle, uint64_t offset, ByteSpan data);
  // Moves the bytes of `pages`, which must have left their queue, to memory.
  Result<void> load_deferred_data(DeferredPages& pages);
  Task<void> write_deferred_pages(std::shared_ptr<File> file);

  SystemRuntime& runtime_;
  Client& client_;
  PageCache& pages_;
  WritebackBarrier& barrier_;
  const uint64_t page_size_;
  const uint64_t max_deferred_size_;
  absl::flat_hash_map<InodeId, std::shared_ptr<File>> files_;
  absl::flat_hash_map<InodeId, absl::flat_hash_map<FileHandle*, LockingHandle>>
      locking_handles_;
  uint64_t failure_count_ = 0;
  uint64_t loaded_file_count_ = 0;
  HeldPages held_pages_{runtime_, client_, barrier_,
                        std::bind_front(&PageWriter::record_lost_read, this)};
  MappedReads mapped_reads_{runtime_, held_pages_, [this](InodeId inode_id) {
                              return has_mappable_handle(inode_id);
                            }};
  // Of the deferred pages in memory.
  uint64_t deferred_size_ = 0;
  SpoolFile spool_{runtime_.get_event_loop()};
  std::optional<Error> last_failure_;
};

}  // namespace arenafs::fuse
