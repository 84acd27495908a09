#include "system/system_runtime.h"

#include <fcntl.h>
#include <sodium.h>
#include <sys/eventfd.h>

#include <csignal>

#include "base/transfer_pool.h"
#include "system/event_loop.h"
#include "system/host_identity.h"
#include "system/system_network.h"
#include "system/system_storage.h"

// Read by jemalloc. Buffers move between threads, so more arenas would only
// hold more free memory. The background thread releases it in an idle process.
extern "C" {
const char* malloc_conf =
    "narenas:4,background_thread:true,max_background_threads:1";
}

namespace arenafs {
namespace {

std::atomic<bool> is_stop_requested = false;
std::atomic<int> stop_event_descriptor = -1;

void handle_stop_signal(int /*signal_number*/) {
  const int saved_errno = errno;
  is_stop_requested = true;
  eventfd_write(stop_event_descriptor, 1);
  errno = saved_errno;
}

// Returns a descriptor that gets an event with each stop signal.
Descriptor install_stop_handler() {
  // Never closed, because a detached thread can run the handler during exit().
  static const int event = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  stop_event_descriptor = event;
  struct sigaction action {};
  action.sa_handler = handle_stop_signal;
  action.sa_flags = SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
  sigaction(SIGINT, &action, nullptr);
  return Descriptor(fcntl(event, F_DUPFD_CLOEXEC, 0));
}

Duration read_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Task<void> run_function(EventLoop& loop, CallDuration duration,
                        absl::FunctionRef<void()> function) {
  loop.call_unlocked(duration, function);
  if (loop.should_yield()) co_await loop.get_scheduler().yield();
}

Task<void> release_idle_buffers(Scheduler& scheduler) {
  while (true) {
    co_await scheduler.sleep_for(4s);
    TransferPool::get_instance().release_idle_memory();
  }
}

}  // namespace

SystemRuntime::SystemRuntime()
    : event_loop_(std::make_unique<EventLoop>(*this)),
      network_(make_system_network(*event_loop_)),
      storage_(make_system_storage(*event_loop_)) {
  CHECK(sodium_init() >= 0, "sodium_init failed");
  // splice(2) has no MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
}

// Tasks that were spawned outside run() can own streams and files.
SystemRuntime::~SystemRuntime() { destroy_tasks(); }

void SystemRuntime::run(Task<void> main_task) {
  spawn(release_idle_buffers(*this));
  event_loop_->run(std::move(main_task));
}

Task<void> SystemRuntime::wait_for_stop_signal() {
  const std::unique_ptr<WatchedDescriptor> event =
      event_loop_->watch(install_stop_handler()).get_value();
  while (!is_stop_requested) co_await event->input.changed.wait();
}

bool SystemRuntime::has_stop_signal() { return is_stop_requested; }

TimePoint SystemRuntime::get_time() const {
  return TimePoint(read_clock(CLOCK_BOOTTIME));
}

int64_t SystemRuntime::get_wall_time_ns() const {
  return read_clock(CLOCK_REALTIME).count();
}

void SystemRuntime::fill_random(MutableByteSpan destination) {
  // An empty span can have a null pointer, which libsodium forbids.
  if (destination.empty()) return;
  randombytes_buf(destination.data(), destination.size());
}

Task<Result<HostIdentity>> SystemRuntime::identify_host(std::string address,
                                                        std::string path) {
  Result<HostIdentity> host = HostIdentity();
  const auto read_identity = [&] { host = read_host_identity(address, path); };
  co_await run_blocking(read_identity);
  co_return std::move(host);
}

Task<void> SystemRuntime::run_unlocked(uint64_t byte_count,
                                       absl::FunctionRef<void()> function) {
  return run_function(*event_loop_, estimate_duration(byte_count), function);
}

Task<void> SystemRuntime::run_in_parallel(Duration expected_duration,
                                          absl::FunctionRef<void()> function) {
  const auto call = [&] {
    function();
    return 0;
  };
  co_await event_loop_->submit_call(
      event_loop_->classify_parallel_call(expected_duration), call);
  if (event_loop_->should_yield()) co_await yield();
}

Task<void> SystemRuntime::run_blocking(absl::FunctionRef<void()> function) {
  return run_function(*event_loop_, CallDuration::kLong, function);
}

}  // namespace arenafs
