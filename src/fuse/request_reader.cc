#include "fuse/request_reader.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <csignal>

namespace arenafs::fuse {

struct ReceiveBuffer {
  // Aligns the data of a write to a page.
  static constexpr size_t kOffset =
      kBlockSize - sizeof(fuse_in_header) - sizeof(fuse_write_in);

  const Buffer storage = Buffer::allocate(kBlockSize + kMaxTransferSize);
  const MutableByteSpan bytes = storage.get_span().subspan(kOffset);
  std::atomic<bool> is_borrowed = false;
};

namespace {

thread_local std::shared_ptr<ReceiveBuffer> current_buffer;

// Closing the device does not wake its readers, so a signal interrupts them.
void interrupt_thread(std::thread& thread) {
  struct sigaction action {};
  action.sa_handler = [](int /*signal_number*/) {};
  sigaction(SIGRTMIN, &action, nullptr);
  pthread_kill(thread.native_handle(), SIGRTMIN);
}

}  // namespace

BorrowedRequest::BorrowedRequest() : buffer_(current_buffer) {
  buffer_->is_borrowed = true;
}

BorrowedRequest::~BorrowedRequest() {
  if (buffer_) buffer_->is_borrowed = false;
}

ByteSpan BorrowedRequest::get_bytes() const { return buffer_->bytes; }

RequestReader::RequestReader(fuse_session* session,
                             std::function<void(int)> on_disconnect)
    : thread_([this, session, on_disconnect = std::move(on_disconnect)] {
        const int error_number = read_requests(session);
        if (error_number != 0) on_disconnect(error_number);
        is_finished_ = true;
      }) {}

bool RequestReader::try_stop() {
  is_stopping_ = true;
  if (!is_finished_) interrupt_thread(thread_);
  return is_finished_;
}

int RequestReader::read_requests(fuse_session* session) {
  while (!is_stopping_) {
    if (!current_buffer || current_buffer->is_borrowed) {
      current_buffer = std::make_shared<ReceiveBuffer>();
    }
    const MutableByteSpan bytes = current_buffer->bytes;
    const ssize_t size =
        read(fuse_session_fd(session), bytes.data(), bytes.size());
    if (size >= 0) {
      const fuse_buf request{.size = static_cast<size_t>(size),
                             .mem = bytes.data()};
      fuse_session_process_buf(session, &request);
      // libfuse refused the INIT request.
      if (fuse_session_exited(session) != 0) return EPROTO;
    } else if (errno != EINTR && errno != ENOENT) {
      // ENOENT is a request that was interrupted while it was read.
      return errno;
    }
  }
  return 0;
}

}  // namespace arenafs::fuse
