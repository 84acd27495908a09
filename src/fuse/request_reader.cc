#include "fuse/request_reader.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>

#include "base/counter.h"
#include "base/metrics.h"
#include "fuse/request_filter.h"

namespace arenafs::fuse {
namespace {

// Set during a callback.
thread_local Buffer current_buffer;

// The data of a write will be aligned to a page.
Buffer allocate_receive_buffer() {
  constexpr size_t kHeaderSize = sizeof(fuse_in_header) + sizeof(fuse_write_in);
  return Buffer::allocate(kBlockSize + kMaxTransferSize)
      .get_slice(kBlockSize - kHeaderSize, kHeaderSize + kMaxTransferSize);
}

}  // namespace

BorrowedRequest::BorrowedRequest() : buffer_(current_buffer) {}

Task<Result<void>> RequestReader::read_requests(fuse_session* session) {
  CO_RETURN_IF_ERROR(watch_device(session));
  int64_t size = 0;
  // libfuse exits the session if it refuses the INIT request.
  while (!is_stopping_ && fuse_session_exited(session) == 0) {
    if (!write_budget_.can_deduct()) {
      CO_RETURN_IF_ERROR(co_await wait_for_write_memory(session));
      continue;
    }
    Buffer buffer = allocate_receive_buffer();
    const MutableByteSpan bytes = buffer.get_span();
    size = loop_.call_system(CallDuration::kShort, [&] {
      return read(device_->descriptor.get(), bytes.data(), bytes.size());
    });
    // ENOENT is a request that was interrupted while it was read.
    if (size == -EAGAIN || size == -ENOENT) size = 0;
    if (size < 0) break;
    if (size > 0) {
      const fuse_buf request{.size = static_cast<size_t>(size),
                             .mem = bytes.data()};
      auto& header = *static_cast<fuse_in_header*>(request.mem);
      process_metrics.fuse_requests.count_kind(header.opcode);
      // On a busy machine other threads take the CPUs of the reply threads.
      if (!loop_.get_cpu_load().is_busy(loop_.get_scheduler().get_time())) {
        replies_.observe_request(header);
      }
      filter_request(header);
      current_buffer = std::move(buffer);
      fuse_session_process_buf(session, &request);
      current_buffer = {};
    }
    buffer = {};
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
  write_budget_.get_deduction_condition().notify_all();
}

Result<void> RequestReader::watch_device(fuse_session* session) {
  Descriptor descriptor(fcntl(fuse_session_fd(session), F_DUPFD_CLOEXEC, 0));
  fcntl(descriptor.get(), F_SETFL, O_NONBLOCK);
  // One read per event: a second would usually find no request.
  ASSIGN_OR_RETURN(device_,
                   loop_.watch(std::move(descriptor), Trigger::kLevelInput));
  return {};
}

Task<Result<void>> RequestReader::wait_for_write_memory(fuse_session* session) {
  COUNT_EVENT("fuse.write_backpressure");
  // A level-triggered watch would keep the poller busy.
  device_.reset();
  co_await write_budget_.get_deduction_condition().wait();
  co_return watch_device(session);
}

}  // namespace arenafs::fuse
