#include "fuse/request_reader.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <csignal>

#include "base/counter.h"
#include "base/metrics.h"

namespace arenafs::fuse {
namespace {

constexpr size_t kMaxBlockingReaderCount = 12;
// The shortest time for which reads block, and for which they do not after a
// request that must stay in order.
constexpr Duration kModeInterval = 100ms;
// Ignored by default, and otherwise unused.
constexpr int kRestartSignal = SIGURG;

// Set during a callback.
thread_local Buffer current_buffer;

// The data of a write will be aligned to a page.
Buffer allocate_receive_buffer() {
  constexpr size_t kHeaderSize = sizeof(fuse_in_header) + sizeof(fuse_write_in);
  return Buffer::allocate(kBlockSize + kMaxTransferSize)
      .get_slice(kBlockSize - kHeaderSize, kHeaderSize + kMaxTransferSize);
}

// A libfuse 3.18 that was built without statx(2), as conda-forge's is, never
// answers FUSE_STATX. It answers an unknown opcode with ENOSYS, after which the
// kernel sends GETATTR instead.
void disable_statx(fuse_in_header& header) {
  constexpr uint32_t kStatxOpcode = 52;
  if (header.opcode == kStatxOpcode) header.opcode = 0;
}

void install_restart_handler() {
  struct sigaction action {};
  action.sa_handler = [](int /*signal_number*/) {};
  action.sa_flags = SA_RESTART;
  sigaction(kRestartSignal, &action, nullptr);
}

fuse_in_header& get_header(const Buffer& request) {
  return *reinterpret_cast<fuse_in_header*>(request.data());
}

// close(2) does not wait for its RELEASE, which drops the file's flock(2) lock.
bool must_follow_earlier_requests(uint32_t opcode) {
  return opcode == FUSE_GETLK || opcode == FUSE_SETLK || opcode == FUSE_SETLKW;
}

}  // namespace

BorrowedRequest::BorrowedRequest() : buffer_(current_buffer) {}

Task<Result<void>> RequestReader::read_requests(fuse_session* session) {
  session_ = session;
  install_restart_handler();
  while (!has_ended()) {
    CO_RETURN_IF_ERROR(co_await poll_for_requests());
    co_await block_for_requests();
  }
  if (is_stopping_ || read_error_ == ENODEV) co_return {};
  co_return make_error(ErrorCode::kIoError, "cannot read /dev/fuse: {}",
                       describe_errno(read_error_ != 0 ? read_error_ : EPROTO));
}

void RequestReader::stop() {
  is_stopping_ = true;
  if (device_) device_->input.set_ready();
  changed_.notify_all();
}

bool RequestReader::has_ended() const {
  // libfuse exits the session if it refuses the INIT request.
  return is_stopping_ || read_error_ != 0 || fuse_session_exited(session_) != 0;
}

bool RequestReader::should_block() {
  const TimePoint now = loop_.get_scheduler().get_time();
  return now >= next_blocking_time_ && loop_.get_cpu_load().is_busy(now);
}

Task<Result<void>> RequestReader::poll_for_requests() {
  set_device_flags(O_NONBLOCK);
  Descriptor descriptor(fcntl(fuse_session_fd(session_), F_DUPFD_CLOEXEC, 0));
  // One read per event: a second would usually find no request.
  CO_ASSIGN_OR_RETURN(device_,
                      loop_.watch(std::move(descriptor), Trigger::kLevelInput));
  while (true) {
    read_request(CallDuration::kShort);
    if (has_ended() || should_block()) break;
    co_await device_->input.changed.wait();
    if (has_ended()) break;
  }
  device_.reset();
  co_return {};
}

Task<void> RequestReader::block_for_requests() {
  if (has_ended()) co_return;
  COUNT_EVENT("fuse.blocking_reads_started");
  set_device_flags(0);
  is_blocking_ = true;
  start_blocking_reader();
  // An idle mount releases the buffers of its readers.
  do {
    has_read_request_ = false;
    co_await changed_.wait(loop_.get_scheduler().get_time() + kModeInterval);
  } while (!has_ended() && has_read_request_ && should_block());

  is_blocking_ = false;
  set_device_flags(O_NONBLOCK);
  // The kernel restarts each read, which then does not block.
  for (const pthread_t thread : blocked_threads_) {
    pthread_kill(thread, kRestartSignal);
  }
  while (blocking_reader_count_ > 0) co_await changed_.wait();
  for (const Buffer& request : std::exchange(delayed_requests_, {})) {
    process_request(request);
  }
}

void RequestReader::start_blocking_reader() {
  ++blocking_reader_count_;
  loop_.get_scheduler().spawn(run_blocking_reader());
}

Task<void> RequestReader::run_blocking_reader() {
  while (is_blocking_ && !has_ended()) {
    blocked_threads_.push_back(pthread_self());
    read_request(CallDuration::kLong);
    std::erase(blocked_threads_, pthread_self());

    // The request's handler runs first, on this thread. It can make a long
    // call, so another reader must be blocked or ready meanwhile.
    if (blocked_threads_.empty()) {
      if (blocking_reader_count_ == kMaxBlockingReaderCount) {
        co_await loop_.get_scheduler().yield();
        continue;
      }
      start_blocking_reader();
    }
    co_await loop_.wait_for_idle_thread();
  }
  --blocking_reader_count_;
  changed_.notify_all();
}

void RequestReader::read_request(CallDuration duration) {
  const Buffer buffer = allocate_receive_buffer();
  const MutableByteSpan bytes = buffer.get_span();
  const int64_t size = loop_.call_system(duration, [&] {
    return read(fuse_session_fd(session_), bytes.data(), bytes.size());
  });
  // ENOENT is a request that was interrupted while it was read.
  if (size == 0 || size == -EAGAIN || size == -ENOENT) return;
  if (size < 0) {
    read_error_ = static_cast<int>(-size);
    return;
  }
  has_read_request_ = true;
  Buffer request = buffer.get_slice(0, size);
  if (must_follow_earlier_requests(get_header(request).opcode)) {
    next_blocking_time_ = loop_.get_scheduler().get_time() + kModeInterval;
    if (blocking_reader_count_ > 0) {
      // Another reader may hold an earlier request.
      COUNT_EVENT("fuse.request_delayed");
      delayed_requests_.push_back(std::move(request));
      changed_.notify_all();
      return;
    }
  }
  process_request(std::move(request));
}

void RequestReader::process_request(Buffer request) {
  fuse_in_header& header = get_header(request);
  process_metrics.fuse_requests.count_kind(header.opcode);
  // A blocked reader usually wakes on the caller's CPU already.
  if (!is_blocking_) replies_.observe_request(header);
  disable_statx(header);
  const fuse_buf bytes{.size = request.size(), .mem = request.data()};
  current_buffer = std::move(request);
  fuse_session_process_buf(session_, &bytes);
  current_buffer = {};
}

void RequestReader::set_device_flags(int flags) {
  fcntl(fuse_session_fd(session_), F_SETFL, flags);
}

}  // namespace arenafs::fuse
