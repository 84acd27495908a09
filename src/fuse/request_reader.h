#pragma once

#include <fuse_lowlevel.h>

#include <memory>

#include "base/buffer.h"
#include "base/units.h"
#include "fuse/reply_writer.h"
#include "system/event_loop.h"

namespace arenafs::fuse {

// The largest read or write in one request.
inline constexpr uint64_t kMaxTransferSize = kMiB;

// Keeps the bytes of a request valid after its callback has returned. The
// reader uses another buffer while this object exists.
class BorrowedRequest {
 public:
  // Borrows the request whose callback is running.
  BorrowedRequest();

  // Starts with the request's fuse_in_header.
  ByteSpan get_bytes() const { return buffer_.get_span(); }
  const Buffer& get_buffer() const { return buffer_; }

 private:
  Buffer buffer_;
};

// Reads requests from the kernel, and calls the session's callback for each.
class RequestReader {
 public:
  RequestReader(EventLoop& loop, ReplyWriter& replies)
      : loop_(loop), replies_(replies) {}

  // Succeeds after stop(), or when the file system is unmounted.
  Task<Result<void>> read_requests(fuse_session* session);
  void stop();

 private:
  EventLoop& loop_;
  ReplyWriter& replies_;
  std::unique_ptr<WatchedDescriptor> device_;
  bool is_stopping_ = false;
};

}  // namespace arenafs::fuse
