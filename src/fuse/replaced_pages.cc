#include "fuse/replaced_pages.h"

#include <unistd.h>

#include <algorithm>

#include "base/counter.h"
#include "fuse/minimum_size.h"
#include "fuse/page_retrieval.h"

namespace arenafs::fuse {
namespace {

// An invalidation that takes longer can be waiting for a page that the write
// has locked. The value affects only the cost.
constexpr Duration kInvalidationDelay = 20ms;
// A refused write can have locked its last page until the reply.
constexpr Duration kRefusalTimeout = 100ms;
constexpr Duration kExtensionPollInterval = 1ms;

using Notification = WritebackBarrier::SharedProgress;

// The queue of PageCache can be waiting for the page that the write has locked.
Result<Notification> start_invalidation(FileSystem& file_system,
                                        InodeId inode_id, uint64_t offset,
                                        uint64_t length) {
  fuse_session* const session = file_system.pages.get_session();
  return file_system.writeback.start_notification([=] {
    fuse_lowlevel_notify_inval_inode(session, to_integer(inode_id), offset,
                                     length);
  });
}

// Call it if the `invalidation` of the page with `data` at `offset` is slow.
// Awaits it unless the write can have locked that page. Returns false if the
// page is not up to date.
Task<Result<bool>> check_last_page(FileSystem& file_system, InodeId inode_id,
                                   uint64_t offset, ByteSpan data,
                                   Notification invalidation) {
  WritebackBarrier& barrier = file_system.writeback;
  const uint64_t position = offset % getpagesize();
  Notification extension;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Buffer page,
                        co_await retrieve_pages(
                            file_system.runtime, file_system.pages, inode_id,
                            offset - position, position + data.size()));
    if (page.empty() && !extension) co_return false;
    const ByteSpan cached =
        page.get_span().subspan(std::min<uint64_t>(position, page.size()));
    // A page that the write has locked neither disappears nor differs.
    if (page.empty() || !std::ranges::equal(cached, data.first(cached.size())))
      break;
    if (cached.size() == data.size()) co_return true;
    // A retrieval ends at the kernel's size, which the reply would raise too.
    if (!extension) {
      // That would expose the zeros of a page that is being written back.
      co_await barrier.wait_for_writes(inode_id);
      const bool is_dropped = co_await barrier.wait_for_notification(
          invalidation,
          file_system.runtime.get_time() + kExtensionPollInterval);
      if (is_dropped) break;
      const auto raise_size = [session = file_system.pages.get_session(),
                               inode_id, size = offset + data.size()] {
        send_minimum_size(session, to_integer(inode_id), size);
      };
      CO_ASSIGN_OR_RETURN(extension, barrier.start_notification(raise_size));
    }
    co_await file_system.runtime.sleep_for(kExtensionPollInterval);
  }
  COUNT_EVENT("fuse.replaced_page_awaited");
  // It must not follow a later truncation.
  if (extension) co_await barrier.wait_for_notification(extension);
  co_await barrier.wait_for_notification(invalidation);
  co_await file_system.buffered_io.wait_for_readers(inode_id, offset,
                                                    data.size());
  co_return true;
}

}  // namespace

Task<Result<uint64_t>> drop_replaced_pages(FileSystem& file_system,
                                           InodeId inode_id, uint64_t offset,
                                           ByteSpan data, pid_t thread_id) {
  BufferedIo& buffered_io = file_system.buffered_io;
  const bool has_page_reads =
      buffered_io.take_page_reads(inode_id, offset, data.size(), thread_id);
  const uint64_t start_offset = std::min(
      offset,
      file_system.page_writer.get_known_sizes().get_volatile_offset(inode_id));
  if (!has_page_reads && start_offset == offset) co_return data.size();
  // The write can have locked only its last page.
  const uint64_t last_page_offset =
      round_down(offset + data.size() - 1, getpagesize());
  const uint64_t last_offset = std::max(offset, last_page_offset);
  const uint64_t leading_length = last_offset - offset;
  WritebackBarrier& barrier = file_system.writeback;
  if (start_offset < last_page_offset) {
    CO_ASSIGN_OR_RETURN(const Notification invalidation,
                        start_invalidation(file_system, inode_id, start_offset,
                                           last_page_offset - start_offset));
    co_await barrier.wait_for_notification(invalidation);
  }
  const ByteSpan last_data = data.subspan(leading_length);
  CO_ASSIGN_OR_RETURN(
      const Notification invalidation,
      start_invalidation(file_system, inode_id, last_offset, last_data.size()));
  const bool is_dropped = co_await barrier.wait_for_notification(
      invalidation, file_system.runtime.get_time() + kInvalidationDelay);
  // A reader takes a page before the size, which the reply raises. And a page
  // is up to date only once the caller of its READ has applied the reply.
  if (has_page_reads)
    co_await buffered_io.wait_for_readers(inode_id, offset, data.size());
  if (is_dropped) co_return data.size();
  CO_ASSIGN_OR_RETURN(
      const bool is_confirmed,
      co_await check_last_page(file_system, inode_id, last_offset, last_data,
                               invalidation));
  co_return is_confirmed ? data.size() : leading_length;
}

Task<void> drop_refused_data(FileSystem& file_system, InodeId inode_id,
                             uint64_t offset, ByteSpan data) {
  // Bytes that equal the base are not stores.
  file_system.page_writer.complete_buffered_write(inode_id, offset, data);
  // A later store of the same bytes must therefore go to a new page.
  const Result<Notification> invalidation =
      start_invalidation(file_system, inode_id, offset, data.size());
  file_system.page_writer.record_refused_write(
      inode_id, invalidation.has_error() ? nullptr : invalidation.get_value());
  if (invalidation.has_error()) co_return;
  co_await file_system.writeback.wait_for_notification(
      invalidation.get_value(),
      file_system.runtime.get_time() + kRefusalTimeout);
}

}  // namespace arenafs::fuse
