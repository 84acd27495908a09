#include "fuse/page_retrieval.h"

#include "system/descriptor.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kStopPollInterval = 100ms;

struct Retrieval {
  explicit Retrieval(Scheduler& scheduler) : completed(scheduler) {}

  std::optional<Buffer> data;
  Condition completed;
};
// The cookie of a notification. The reply can outlast the wait for it.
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

Error make_stop_error() {
  return make_error(ErrorCode::kUnavailable, "the mount is stopping");
}

}  // namespace

void add_retrieval_operations(fuse_lowlevel_ops& operations) {
  operations.retrieve_reply = complete_retrieval;
}

Task<Result<Buffer>> retrieve_pages(Scheduler& scheduler,
                                    const WritebackBarrier& barrier,
                                    InodeId inode_id, uint64_t offset,
                                    uint64_t length) {
  if (barrier.is_stopped()) co_return make_stop_error();
  const auto retrieval = std::make_shared<Retrieval>(scheduler);
  auto* const reference = new RetrievalReference(retrieval);
  const int status = fuse_lowlevel_notify_retrieve(
      barrier.get_session(), to_integer(inode_id), length, offset, reference);
  if (status != 0) {
    delete reference;
    co_return make_error(ErrorCode::kIoError, "cannot retrieve a page: {}",
                         describe_errno(-status));
  }
  while (!retrieval->data) {
    if (barrier.is_stopped()) co_return make_stop_error();
    co_await retrieval->completed.wait(scheduler.get_time() +
                                       kStopPollInterval);
  }
  co_return *retrieval->data;
}

}  // namespace arenafs::fuse
