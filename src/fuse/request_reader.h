#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "base/buffer.h"
#include "base/units.h"

namespace arenafs::fuse {

// The largest read or write in one request.
inline constexpr uint64_t kMaxTransferSize = kMiB;

struct ReceiveBuffer;

// Keeps the bytes of a request valid after its callback has returned. The
// reader allocates a new buffer only if this object still exists by then.
class BorrowedRequest {
 public:
  // Borrows the request whose callback is running on the calling thread.
  BorrowedRequest();
  BorrowedRequest(BorrowedRequest&&) noexcept = default;
  ~BorrowedRequest();

  // Starts with the request's fuse_in_header.
  ByteSpan get_bytes() const;

 private:
  std::shared_ptr<ReceiveBuffer> buffer_;
};

// A thread that blocks in read(2) on the session's device, and calls the
// session's callback for each request.
class RequestReader {
 public:
  // Calls `on_disconnect` on the thread, with the errno, if the device fails.
  // ENODEV means that the file system was unmounted.
  RequestReader(fuse_session* session, std::function<void(int)> on_disconnect);
  // Requires that try_stop() has returned true.
  ~RequestReader() { thread_.join(); }

  // Tells the thread to end after its current callback, and returns whether it
  // has. Never blocks, because the calling task can be running on that thread.
  // Repeat it: the signal has no effect if it arrives just before a read.
  bool try_stop();

 private:
  // Returns the errno of the device's failure, or 0 when it is told to stop.
  int read_requests(fuse_session* session);

  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_finished_ = false;
  std::thread thread_;
};

}  // namespace arenafs::fuse
