#include "fuse/request_reader.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>

namespace arenafs::fuse {

struct ReceiveBuffer {
  // Aligns the data of a write to a page.
  static constexpr size_t kOffset =
      kBlockSize - sizeof(fuse_in_header) - sizeof(fuse_write_in);

  const Buffer storage = Buffer::allocate(kBlockSize + kMaxTransferSize);
  const MutableByteSpan bytes = storage.get_span().subspan(kOffset);
};

namespace {

// Set during a callback.
thread_local std::shared_ptr<ReceiveBuffer> current_buffer;

}  // namespace

BorrowedRequest::BorrowedRequest() : buffer_(current_buffer) {}

ByteSpan BorrowedRequest::get_bytes() const { return buffer_->bytes; }

Task<Result<void>> RequestReader::read_requests(fuse_session* session) {
  Descriptor descriptor(fcntl(fuse_session_fd(session), F_DUPFD_CLOEXEC, 0));
  fcntl(descriptor.get(), F_SETFL, O_NONBLOCK);
  // One read per event: a second would usually find no request.
  CO_ASSIGN_OR_RETURN(device_,
                      loop_.watch(std::move(descriptor), Trigger::kLevelInput));
  int64_t size = 0;
  // libfuse exits the session if it refuses the INIT request.
  while (!is_stopping_ && fuse_session_exited(session) == 0) {
    std::shared_ptr<ReceiveBuffer> buffer = get_free_buffer();
    const MutableByteSpan bytes = buffer->bytes;
    size = loop_.call_system(CallDuration::kShort, [&] {
      return read(device_->descriptor.get(), bytes.data(), bytes.size());
    });
    // ENOENT is a request that was interrupted while it was read.
    if (size == -EAGAIN || size == -ENOENT) size = 0;
    if (size < 0) break;
    if (size > 0) {
      const fuse_buf request{.size = static_cast<size_t>(size),
                             .mem = bytes.data()};
      current_buffer = std::move(buffer);
      fuse_session_process_buf(session, &request);
      current_buffer.reset();
    }
    buffer.reset();
    if (!is_stopping_) co_await device_->input.changed.wait();
  }
  device_.reset();
  if (is_stopping_ || size == -ENODEV) co_return {};
  co_return make_error(ErrorCode::kIoError, "cannot read /dev/fuse: {}",
                       describe_errno(size < 0 ? -size : EPROTO));
}

void RequestReader::stop() {
  is_stopping_ = true;
  if (device_) device_->input.set_ready();
}

std::shared_ptr<ReceiveBuffer> RequestReader::get_free_buffer() {
  for (std::shared_ptr<ReceiveBuffer>& buffer : buffers_) {
    if (!buffer) buffer = std::make_shared<ReceiveBuffer>();
    if (buffer.use_count() == 1) return buffer;
  }
  return buffers_.back() = std::make_shared<ReceiveBuffer>();
}

}  // namespace arenafs::fuse
