#include "fuse/transport/request_reader.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/counter.h"
#include "base/metrics.h"
#include "fuse/transport/request_filter.h"
#include "monitoring/caller_meter.h"

namespace arenafs::fuse {
namespace {

// How long waiting writes may keep other requests in the kernel's queue.
constexpr Duration kMaxQueueDelay = 250ms;
constexpr Duration kWarningInterval = 60s;

// Set during a callback.
thread_local Buffer current_buffer;

// The data of a write will be aligned to a page.
Buffer allocate_receive_buffer() {
  constexpr size_t kHeaderSize = sizeof(fuse_in_header) + sizeof(fuse_write_in);
  return Buffer::allocate(kBlockSize + kMaxTransferSize)
      .get_slice(kBlockSize - kHeaderSize, kHeaderSize + kMaxTransferSize);
}

// Calls the session's callback for the request at the start of `buffer`.
void dispatch_request(fuse_session* session, Buffer buffer, size_t size) {
  const fuse_buf request{.size = size, .mem = buffer.data()};
  current_buffer = std::move(buffer);
  fuse_session_process_buf(session, &request);
  current_buffer = {};
}

bool has_queued_request(fuse_session* session) {
  pollfd device{.fd = fuse_session_fd(session), .events = POLLIN};
  return poll(&device, 1, /*timeout=*/0) > 0;
}

// Inside a coroutine, GCC 12 with ThreadSanitizer reports a false overread.
void fail_request(fuse_session* session, uint64_t request_id) {
  const fuse_out_header reply{sizeof(reply), -EIO, request_id};
  std::ignore = write(fuse_session_fd(session), &reply, sizeof(reply));
}

}  // namespace

BorrowedRequest::BorrowedRequest() : buffer_(current_buffer) {}

void dispatch_request_copy(fuse_session* session, ByteSpan request) {
  Buffer buffer = allocate_receive_buffer();
  std::ranges::copy(request, buffer.data());
  dispatch_request(session, std::move(buffer), request.size());
}

Task<Result<void>> RequestReader::read_requests(fuse_session* session) {
  gate_.set_waker([this] {
    if (device_) device_->input.set_ready();
  });
  CO_RETURN_IF_ERROR(watch_device(session));
  loop_.set_poll_hook([this] { return replies_.settle_replies(); });
  const absl::Cleanup hook_remover = [this] { loop_.set_poll_hook({}); };
  int64_t size = 0;
  // libfuse exits the session if it refuses the INIT request.
  while (!is_stopping_ && fuse_session_exited(session) == 0) {
    if (!write_budget_.can_deduct() && spool_.empty()) {
      const TimePoint now = loop_.get_scheduler().get_time();
      if (!spool_start_time_) spool_start_time_ = now + kMaxQueueDelay;
      if (now < *spool_start_time_) {
        CO_RETURN_IF_ERROR(
            co_await wait_for_write_memory(session, *spool_start_time_));
        if (!has_queued_request(session)) spool_start_time_.reset();
        continue;
      }
    }
    Buffer buffer = allocate_receive_buffer();
    const MutableByteSpan bytes = buffer.get_span();
    const auto read_device = [&] {
      return read(device_->descriptor.get(), bytes.data(), bytes.size());
    };
    is_reading_ = true;
    size = gate_.has_due_request()
               ? gate_.take_request(bytes)
               : loop_.call_system(CallDuration::kShort, read_device);
    // ENOENT is a request that was interrupted while it was read.
    if (size == -EAGAIN || size == -ENOENT) size = 0;
    if (size < 0) break;
    auto& header = *reinterpret_cast<fuse_in_header*>(bytes.data());
    if (size > 0 && !gate_.try_queue(bytes) &&
        !sync_barrier_.try_handle_request(header)) {
      process_metrics.fuse_requests.count_kind(header.opcode);
      // These have uid=0, and on some kernels the closing thread's ID.
      if (header.opcode != FUSE_RELEASE && header.opcode != FUSE_RELEASEDIR)
        caller_meter.add_counts(header.pid, header.uid, {.operation_count = 1});
      filter_request(header);
      const bool must_wait = header.opcode == FUSE_WRITE &&
                             (!write_budget_.can_deduct() || !spool_.empty());
      if (!must_wait) {
        replies_.observe_request(header, loop_.get_cpu_load());
        dispatch_request(session, std::move(buffer), size);
      } else if (!spool_write(session, bytes.first(size))) {
        CO_RETURN_IF_ERROR(
            co_await wait_for_write_memory(session, kNoDeadline));
        dispatch_request(session, std::move(buffer), size);
      }
    }
    buffer = {};
    is_reading_ = false;
    if (gate_.has_due_request()) continue;
    if (spool_start_time_ && !has_queued_request(session)) {
      spool_start_time_.reset();
    }
    if (is_drain_awaited_ && !has_queued_request(session)) {
      is_drain_awaited_ = false;
      queue_drained_.notify_all();
    }
    if (!is_stopping_) co_await device_->input.changed.wait();
  }
  device_.reset();
  // The unmount fails the spooled requests, like those that nobody has read.
  if (std::exchange(is_stopping_, true) || size == -ENODEV) co_return {};
  co_return make_error(ErrorCode::kIoError, "cannot read /dev/fuse: {}",
                       describe_errno(size < 0 ? -size : EPROTO));
}

void RequestReader::stop() {
  is_stopping_ = true;
  if (device_) device_->input.set_ready();
  write_budget_.get_deduction_condition().notify_all();
}

Task<void> RequestReader::wait_until_drained() {
  is_drain_awaited_ = true;
  if (device_) device_->input.set_ready();
  co_await queue_drained_.wait();
}

Result<void> RequestReader::watch_device(fuse_session* session) {
  Descriptor descriptor(fcntl(fuse_session_fd(session), F_DUPFD_CLOEXEC, 0));
  fcntl(descriptor.get(), F_SETFL, O_NONBLOCK);
  // One read per event: a second would usually find no request.
  ASSIGN_OR_RETURN(device_,
                   loop_.watch(std::move(descriptor), Trigger::kLevelInput));
  return {};
}

Task<Result<void>> RequestReader::wait_for_write_memory(fuse_session* session,
                                                        TimePoint deadline) {
  COUNT_EVENT("fuse.write_backpressure");
  // A level-triggered watch would keep the poller busy.
  device_.reset();
  if (!is_stopping_ && !write_budget_.can_deduct()) {
    co_await write_budget_.get_deduction_condition().wait(deadline);
  }
  co_return watch_device(session);
}

bool RequestReader::spool_write(fuse_session* session, ByteSpan request) {
  Scheduler& scheduler = loop_.get_scheduler();
  const Result<void> pushed = spool_.push_request(request);
  if (pushed.has_error()) {
    if (scheduler.get_time() >= next_warning_time_) {
      next_warning_time_ = scheduler.get_time() + kWarningInterval;
      spdlog::warn("waiting writes delay all requests: {}",
                   pushed.get_error().message);
    }
    return false;
  }
  if (const auto inode_id = spool_.get_last_request().page_inode_id)
    writeback_.begin_write(*inode_id);
  if (!std::exchange(is_dispatching_spool_, true)) {
    scheduler.spawn(dispatch_spooled_writes(session));
  }
  return true;
}

Task<void> RequestReader::dispatch_spooled_writes(fuse_session* session) {
  while (!is_stopping_ && !spool_.empty()) {
    if (!write_budget_.can_deduct()) {
      co_await write_budget_.get_deduction_condition().wait();
      continue;
    }
    const WriteSpool::Summary request = spool_.get_first_request();
    Buffer buffer = allocate_receive_buffer();
    const Result<size_t> size = spool_.pop_request(buffer.get_span());
    if (is_stopping_) break;
    if (size.has_error()) {
      spdlog::error("returning EIO: {}", size.get_error().message);
      fail_request(session, request.id);
    } else {
      dispatch_request(session, std::move(buffer), size.get_value());
    }
    // Lets the write start, and deduct its memory.
    co_await loop_.get_scheduler().yield();
    if (request.page_inode_id) writeback_.end_write(*request.page_inode_id);
  }
  is_dispatching_spool_ = false;
}

}  // namespace arenafs::fuse
