#pragma once

#include <fuse_lowlevel.h>

#include <memory>

#include "base/buffer.h"
#include "base/units.h"
#include "client/write/memory_budget.h"
#include "fuse/sync_barrier.h"
#include "fuse/takeover/request_gate.h"
#include "fuse/transport/reply_writer.h"
#include "fuse/write_spool.h"
#include "fuse/writeback_barrier.h"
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

// Calls the session's callback for a request that was read earlier.
void dispatch_request_copy(fuse_session* session, ByteSpan request);

// Reads requests from the kernel, and calls the session's callback for each.
//
// While waiting writes fill their part of `write_budget`, all requests stay in
// the kernel's queue, where a write needs no memory but its caller's. If that
// lasts, the writes move to a WriteSpool, so that the other requests are
// served.
class RequestReader {
 public:
  RequestReader(EventLoop& loop, ReplyWriter& replies,
                SyncBarrier& sync_barrier, WritebackBarrier& writeback,
                MemoryBudget& write_budget, RequestGate& gate)
      : loop_(loop),
        replies_(replies),
        sync_barrier_(sync_barrier),
        writeback_(writeback),
        write_budget_(write_budget),
        gate_(gate) {}

  // Succeeds after stop(), or when the file system is unmounted.
  Task<Result<void>> read_requests(fuse_session* session);
  void stop();
  // Completes once the requests that the kernel has queued are dispatched.
  Task<void> wait_until_drained();
  // Whether one can have left the kernel, and be neither started nor queued.
  bool has_undispatched_request() const {
    return is_reading_ || is_dispatching_spool_;
  }

 private:
  Result<void> watch_device(fuse_session* session);
  // Ends when a write can be dispatched, after stop(), or at `deadline`.
  Task<Result<void>> wait_for_write_memory(fuse_session* session,
                                           TimePoint deadline);
  // Returns false if the request must wait in memory.
  bool spool_write(fuse_session* session, ByteSpan request);
  Task<void> dispatch_spooled_writes(fuse_session* session);

  EventLoop& loop_;
  ReplyWriter& replies_;
  SyncBarrier& sync_barrier_;
  WritebackBarrier& writeback_;
  MemoryBudget& write_budget_;
  RequestGate& gate_;
  std::unique_ptr<WatchedDescriptor> device_;
  WriteSpool spool_{loop_};
  Condition queue_drained_{loop_.get_scheduler()};
  // From the start of a read until the dispatch of its request.
  bool is_reading_ = false;
  bool is_drain_awaited_ = false;
  bool is_dispatching_spool_ = false;
  // Set at the first wait for memory since the kernel's queue was empty.
  std::optional<TimePoint> spool_start_time_;
  TimePoint next_warning_time_ = TimePoint::min();
  bool is_stopping_ = false;
};

}  // namespace arenafs::fuse
