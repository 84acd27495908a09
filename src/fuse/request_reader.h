#pragma once

#include <fuse_lowlevel.h>
#include <pthread.h>

#include <memory>
#include <vector>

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
//
// While the machine has many idle CPUs, a wake-up is slow, so the event loop
// polls the device. On a busy machine Linux wakes a thread on the waker's CPU,
// where all callers would queue behind one poller. Several threads then block
// in read(2) instead. See journal/threading.md.
class RequestReader {
 public:
  RequestReader(EventLoop& loop, ReplyWriter& replies)
      : loop_(loop), replies_(replies), changed_(loop.get_scheduler()) {}

  // Succeeds after stop(), or when the file system is unmounted.
  Task<Result<void>> read_requests(fuse_session* session);
  void stop();

 private:
  bool has_ended() const;
  bool should_block();
  // These two return when the mode must change, or has_ended().
  Task<Result<void>> poll_for_requests();
  Task<void> block_for_requests();
  void start_blocking_reader();
  Task<void> run_blocking_reader();
  // Makes one read(2), and processes or delays its request.
  void read_request(CallDuration duration);
  void process_request(Buffer request);
  void set_device_flags(int flags);

  EventLoop& loop_;
  ReplyWriter& replies_;
  fuse_session* session_ = nullptr;
  bool is_stopping_ = false;
  // The errno of a failed read.
  int read_error_ = 0;
  // Set while polling.
  std::unique_ptr<WatchedDescriptor> device_;

  bool is_blocking_ = false;
  TimePoint next_blocking_time_;
  bool has_read_request_ = false;
  size_t blocking_reader_count_ = 0;
  std::vector<pthread_t> blocked_threads_;
  // Processed once all blocking readers have ended.
  std::vector<Buffer> delayed_requests_;
  // A blocking reader has ended, or all of them must.
  Condition changed_;
};

}  // namespace arenafs::fuse
