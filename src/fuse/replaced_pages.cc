#include "fuse/replaced_pages.h"

#include <unistd.h>

#include <algorithm>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// A mount that is stopping reads no reply.
constexpr Duration kRetrievalTimeout = 5s;
// The invalidation of the leading pages can be queued behind one that waits for
// the last page, which the write has locked.
constexpr Duration kLeadingPageTimeout = 1s;
constexpr Duration kPollInterval = 5ms;

fuse_session* retrieval_session = nullptr;

struct Retrieval {
  explicit Retrieval(Scheduler& scheduler) : completed(scheduler) {}

  Buffer data;
  Condition completed;
};
// The cookie of a notification. The reply can follow the timeout.
using RetrievalReference = std::weak_ptr<Retrieval>;

void complete_retrieval(fuse_req_t request, void* cookie, fuse_ino_t /*inode*/,
                        off_t /*offset*/, fuse_bufvec* buffers) {
  const std::unique_ptr<RetrievalReference> reference(
      static_cast<RetrievalReference*>(cookie));
  if (const std::shared_ptr<Retrieval> retrieval = reference->lock()) {
    const fuse_buf& buffer = buffers->buf[0];
    retrieval->data = Buffer::copy_from(
        ByteSpan(static_cast<const std::byte*>(buffer.mem), buffer.size));
    retrieval->completed.notify_all();
  }
  fuse_reply_none(request);
}

// Returns the kernel's bytes of the range, up to its first missing page or its
// size of the file. Returns no bytes after a failure.
Task<Buffer> retrieve_pages(FileSystem& file_system, InodeId inode_id,
                            uint64_t offset, uint64_t length) {
  const auto retrieval = std::make_shared<Retrieval>(file_system.runtime);
  auto* const reference = new RetrievalReference(retrieval);
  if (file_system.is_draining() ||
      fuse_lowlevel_notify_retrieve(retrieval_session, to_integer(inode_id),
                                    length, offset, reference) != 0) {
    delete reference;
    co_return Buffer();
  }
  co_await retrieval->completed.wait(file_system.runtime.get_time() +
                                     kRetrievalTimeout);
  co_return retrieval->data;
}

// Whether a page of the kernel differs from `data` at `offset`.
Task<bool> has_different_page(FileSystem& file_system, InodeId inode_id,
                              uint64_t offset, ByteSpan data) {
  const uint64_t page_size = getpagesize();
  for (uint64_t position = 0; position < data.size();) {
    const Buffer cached = co_await retrieve_pages(
        file_system, inode_id, offset + position, data.size() - position);
    if (!std::ranges::equal(cached.get_span(),
                            data.subspan(position, cached.size()))) {
      co_return true;
    }
    // Skips the missing page.
    position = round_down(offset + position + cached.size(), page_size) +
               page_size - offset;
  }
  co_return false;
}

}  // namespace

void add_retrieval_operations(fuse_lowlevel_ops& operations) {
  operations.retrieve_reply = complete_retrieval;
}

void set_retrieval_session(fuse_session* session) {
  retrieval_session = session;
}

Task<void> wait_for_replaced_pages(FileSystem& file_system, InodeId inode_id,
                                   uint64_t offset, ByteSpan data) {
  if (!file_system.pages.is_invalidating(inode_id)) co_return;
  // The write can have locked only its last page, and only a partial one.
  const uint64_t last_offset =
      std::max(offset, round_down(offset + data.size() - 1, getpagesize()));
  const bool is_last_replaced = co_await has_different_page(
      file_system, inode_id, last_offset, data.subspan(last_offset - offset));
  if (is_last_replaced) {
    COUNT_EVENT("fuse.replaced_page_awaited");
    co_return co_await file_system.pages.invalidate_pages(inode_id, offset,
                                                          data.size());
  }
  const TimePoint deadline =
      file_system.runtime.get_time() + kLeadingPageTimeout;
  while (file_system.runtime.get_time() < deadline) {
    const bool is_replaced = co_await has_different_page(
        file_system, inode_id, offset, data.first(last_offset - offset));
    if (!is_replaced) break;
    co_await file_system.runtime.sleep_for(kPollInterval);
  }
}

}  // namespace arenafs::fuse
