#pragma once

#include <fuse_lowlevel.h>

#include <array>
#include <memory>

#include "base/buffer.h"
#include "base/units.h"
#include "system/event_loop.h"

namespace arenafs::fuse {

// The largest read or write in one request.
inline constexpr uint64_t kMaxTransferSize = kMiB;

struct ReceiveBuffer;

// Keeps the bytes of a request valid after its callback has returned. The
// reader uses another buffer while this object exists.
class BorrowedRequest {
 public:
  // Borrows the request whose callback is running.
  BorrowedRequest();

  // Starts with the request's fuse_in_header.
  ByteSpan get_bytes() const;

 private:
  std::shared_ptr<ReceiveBuffer> buffer_;
};

// Reads requests from the kernel, and calls the session's callback for each.
class RequestReader {
 public:
  explicit RequestReader(EventLoop& loop) : loop_(loop) {}

  // Succeeds after stop(), or when the file system is unmounted.
  Task<Result<void>> read_requests(fuse_session* session);
  void stop();

 private:
  // Returns the first buffer that is not borrowed, so that few are in use and
  // those stay in the CPU cache.
  std::shared_ptr<ReceiveBuffer> get_free_buffer();

  EventLoop& loop_;
  std::unique_ptr<WatchedDescriptor> device_;
  std::array<std::shared_ptr<ReceiveBuffer>, 4> buffers_;
  bool is_stopping_ = false;
};

}  // namespace arenafs::fuse
