#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/lru_cache.h"
#include "client/client.h"
#include "fuse/writeback_barrier.h"
#include "system/descriptor.h"

namespace arenafs::fuse {

// Detects the loss of a read whose buffer is a shared mapping of this mount.
//
// A direct read makes the pages of its buffer dirty, pins them, and fills them
// later. An invalidation meanwhile writes them back and detaches them from the
// file, and no request reports the bytes that they get afterwards. So the
// daemon splices such pages into a pipe during their WRITE. The pipe refers to
// the pages themselves, and shows their later content. See
// journal/bug-read-into-mapping.md.
class HeldPages {
 public:
  // Receives the inode and the offset of a detached page that has changed.
  using LossHandler = std::function<void(InodeId, uint64_t)>;

  HeldPages(SystemRuntime& runtime, Client& client, WritebackBarrier& barrier,
            LossHandler handle_loss);

  // Call it first for each WRITE of pages. Returns whether one can be pinned:
  // such a page is dirty before its bytes change, which other dirty pages
  // rarely are.
  bool record_writeback(InodeId inode_id, uint64_t offset, const Buffer& data);
  // Call it before the reply to the WRITE of `data`. Does nothing unless the
  // daemon can copy a descriptor of the file from one of `thread_ids`.
  Task<void> hold_pages(InodeId inode_id, uint64_t offset, Buffer data,
                        std::vector<pid_t> thread_ids);
  // Call it with the reply to each READ that fills pages.
  void record_page_read(InodeId inode_id, uint64_t offset, uint64_t length,
                        const BufferList& data);
  // Later changes of the pages that end above `offset` are no loss.
  void forget_pages(InodeId inode_id, uint64_t offset = 0);
  // Call them around a store of MappedReads, which makes up for the bytes that
  // detached pages get.
  void begin_store(InodeId inode_id);
  void end_store(InodeId inode_id);
  // Calls the handler for the losses so far.
  Task<void> check_pages(InodeId inode_id);
  // Call it before the reply to a FLUSH. Waits for the close of the descriptors
  // that have been copied, which would keep the program's file open.
  Task<void> wait_for_copies(InodeId inode_id);

 private:
  friend class StateTransfer;

  enum class PageState { kPossiblyAttached, kDetached, kForgotten };

  struct Page {
    uint64_t checksum = 0;
    PageState state = PageState::kPossiblyAttached;
  };

  // The pages of one WRITE.
  struct Range {
    InodeId inode_id{};
    uint64_t offset = 0;
    uint64_t length = 0;
    std::vector<Page> pages;
    // The read end. Empty until the pipe has every page.
    std::optional<Descriptor> pipe;
  };
  using RangePointer = std::shared_ptr<Range>;

  // Returns whether a page of `data` equals its previous content.
  bool update_checksums(InodeId inode_id, uint64_t offset,
                        const BufferList& data);
  // Calls `update` for each page that ends in (`start_offset`, `end_offset`],
  // and releases the ranges whose pages are all forgotten.
  void update_pages(InodeId inode_id, uint64_t start_offset,
                    uint64_t end_offset,
                    absl::FunctionRef<void(PageState&)> update);
  // Notifies `filled` once the pipe of `range` is set, or never will be.
  Task<void> fill_pipe(RangePointer range, std::vector<pid_t> thread_ids,
                       std::shared_ptr<Condition> filled);
  Task<void> check_range(RangePointer range);
  // Whether the change of the page at `index` can never be written back.
  Task<bool> is_page_lost(const Range& range, size_t index);
  Task<void> release_excess_ranges();

  SystemRuntime& runtime_;
  Client& client_;

  WritebackBarrier& barrier_;
  const LossHandler handle_loss_;
  const uint64_t page_size_;
  // Of the recently loaded or written pages, by inode and offset.
  LruCache<std::pair<InodeId, uint64_t>, uint64_t> checksums_{8 * kMiB};
  // Oldest first.
  std::list<RangePointer> ranges_;
  std::multiset<InodeId> storing_inode_ids_;
  bool is_releasing_ = false;
  // The threads that can have a copy of a descriptor.
  std::multimap<InodeId, WritebackBarrier::SharedProgress> threads_;
  const bool is_enabled_;
};

}  // namespace arenafs::fuse
