#include "system/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>

#include "base/counter.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

// About the cost of putting a core to sleep and waking it.
constexpr Duration kSpinDuration = 50us;

}  // namespace

WatchedDescriptor::WatchedDescriptor(EventLoop& owner,
                                     Descriptor owned_descriptor)
    : loop(owner),
      descriptor(std::move(owned_descriptor)),
      watch_id(++loop.last_watch_id_),
      input(loop.get_scheduler()),
      output(loop.get_scheduler()) {
  loop.watched_descriptors_.emplace(watch_id, this);
}

WatchedDescriptor::~WatchedDescriptor() {
  // Closing a duplicate would leave the watch in place.
  epoll_ctl(loop.epoll_.get(), EPOLL_CTL_DEL, descriptor.get(), nullptr);
  loop.watched_descriptors_.erase(watch_id);
}

EventLoop::EventLoop(SystemRuntime& runtime)
    : runtime_(runtime),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      standby_epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  // Neither descriptor is read: each write or expiry is a new edge.
  const bool is_created =
      add_to_epoll(wake_event_, EPOLLIN | EPOLLET, kWakeEventId) &&
      add_to_epoll(timer_, EPOLLIN | EPOLLET, kTimerEventId);
  CHECK(is_created, "cannot create the event loop: {}", describe_errno(errno));
  set_standby_events(EPOLL_CTL_ADD, EPOLLIN);
}

Scheduler& EventLoop::get_scheduler() { return runtime_; }

void EventLoop::run(Task<void> main_task) {
  mutex_.lock();
  is_stopping_ = false;
  runtime_.spawn(run_main_task(std::move(main_task)));
  run_worker();
  // No thread starts after `is_stopping_` is set.
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  runtime_.destroy_tasks();
}

Task<void> EventLoop::run_main_task(Task<void> main_task) {
  co_await main_task;
  is_stopping_ = true;
}

void EventLoop::call_unlocked(CallDuration duration,
                              absl::FunctionRef<void()> function) {
  if (duration == CallDuration::kLong) {
    hand_off_and_release_lock();
  } else {
    release_lock();
  }
  function();
  mutex_.lock();
}

int64_t EventLoop::call_system(CallDuration duration,
                               absl::FunctionRef<int64_t()> system_call) {
  int64_t result = 0;
  call_unlocked(duration, [&] { result = retry_system_call(system_call); });
  return result;
}

Result<std::unique_ptr<WatchedDescriptor>> EventLoop::watch(
    Descriptor descriptor, Trigger trigger) {
  const uint32_t event_mask = trigger == Trigger::kEdge
                                  ? EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET
                                  : EPOLLIN;
  auto watched =
      std::make_unique<WatchedDescriptor>(*this, std::move(descriptor));
  if (!add_to_epoll(watched->descriptor, event_mask, watched->watch_id)) {
    return make_error(ErrorCode::kUnavailable, "epoll_ctl failed: {}",
                      describe_errno(errno));
  }
  return watched;
}

void EventLoop::run_worker() {
  while (!is_stopping_) {
    if (poller_ == std::thread::id()) become_poller();
    const bool may_spin = should_spin_ && !runtime_.has_ready_task();
    const bool has_events =
        is_poller() && poll_events(may_spin ? kSpinDuration : Duration());
    if (runtime_.has_ready_task()) {
      run_ready_tasks();
    } else if (!has_events && !is_stopping_) {
      wait_idle();
    }
  }
  if (is_poller()) poller_ = {};
  is_standby_armed_ = true;
  mutex_.unlock();
  // Each exiting thread wakes the next.
  wake_idle_thread();
  set_standby_events(EPOLL_CTL_MOD, EPOLLIN);
}

void EventLoop::become_poller() {
  poller_ = std::this_thread::get_id();
  if (std::exchange(is_standby_armed_, false)) {
    set_standby_events(EPOLL_CTL_MOD, 0);
  }
}

bool EventLoop::resign_as_poller() {
  if (is_poller()) poller_ = {};
  return poller_ == std::thread::id() &&
         !std::exchange(is_standby_armed_, true);
}

void EventLoop::wait_idle() {
  const bool was_poller = is_poller();
  const bool should_arm = resign_as_poller();
  const TimePoint start_time = runtime_.get_time();
  ++idle_thread_count_;
  release_lock();
  if (should_arm) set_standby_events(EPOLL_CTL_MOD, EPOLLIN);
  epoll_event event{};
  const int event_count = epoll_wait(standby_epoll_.get(), &event, 1, -1);
  const Duration idle_duration = runtime_.get_time() - start_time;
  mutex_.lock();
  --idle_thread_count_;
  if (event_count > 0) is_standby_armed_ = false;
  if (was_poller) should_spin_ = idle_duration < 3 * kSpinDuration;
}

void EventLoop::set_standby_events(int operation, uint32_t event_mask) {
  epoll_event event{.events = event_mask | EPOLLONESHOT};
  const int status =
      epoll_ctl(standby_epoll_.get(), operation, epoll_.get(), &event);
  CHECK(status == 0, "epoll_ctl: {}", describe_errno(errno));
}

void EventLoop::run_ready_tasks() {
  for (uint64_t task_count = 0;
       task_count < kTasksPerPoll && runtime_.has_ready_task() && !is_stopping_;
       ++task_count) {
    runtime_.run_next_task();
  }
}

bool EventLoop::poll_events(Duration spin_duration) {
  std::array<epoll_event, 64> events;
  const int64_t event_count = call_system(CallDuration::kShort, [&] {
    const TimePoint deadline = runtime_.get_time() + spin_duration;
    int count = 0;
    do {
      count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    } while (count == 0 && runtime_.get_time() < deadline);
    return count;
  });
  CHECK(event_count >= 0, "epoll_wait: {}", describe_errno(-event_count));
  for (const epoll_event& event : std::span(events).first(event_count)) {
    dispatch_event(event.data.u64, event.events);
  }
  // After the events, so that a reply wins over a simultaneous timeout.
  runtime_.fire_timers(runtime_.get_time());
  return event_count > 0;
}

void EventLoop::dispatch_event(uint64_t event_id, uint32_t event_mask) {
  if (event_id == kWakeEventId) {
    is_wake_pending_ = false;
    return;
  }
  if (event_id == kTimerEventId) {
    armed_deadline_ = kNoDeadline;
    return;
  }
  const auto position = watched_descriptors_.find(event_id);
  if (position == watched_descriptors_.end()) return;
  WatchedDescriptor& watched = *position->second;
  const bool is_hang_up =
      (event_mask & (EPOLLERR | EPOLLHUP | EPOLLRDHUP)) != 0;
  if (is_hang_up) watched.is_hung_up = true;
  if (is_hang_up || (event_mask & EPOLLIN) != 0) watched.input.set_ready();
  if (is_hang_up || (event_mask & EPOLLOUT) != 0) watched.output.set_ready();
}

void EventLoop::start_thread() {
  try {
    threads_.emplace_back([this] {
      mutex_.lock();
      --idle_thread_count_;
      run_worker();
    });
    ++idle_thread_count_;
  } catch (const std::system_error&) {
    // The existing threads run the tasks when their calls return.
    COUNT_EVENT("system.thread_start_failed");
  }
}

void EventLoop::release_lock() {
  // A later deadline costs no system call, only one early expiry.
  const TimePoint deadline = runtime_.get_next_deadline();
  if (deadline < armed_deadline_) {
    armed_deadline_ = deadline;
    // A value of zero would disarm the timer.
    const Duration value = std::max(deadline.time_since_epoch(), Duration(1));
    const itimerspec setting{.it_value = {value / 1s, (value % 1s).count()}};
    timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
  mutex_.unlock();
}

void EventLoop::hand_off_and_release_lock() {
  const bool should_arm = resign_as_poller();
  const bool should_wake =
      runtime_.has_ready_task() && !std::exchange(is_wake_pending_, true);
  if (idle_thread_count_ == 0 && poller_ == std::thread::id() &&
      !is_stopping_ && threads_.size() + 1 < kMaxThreadCount) {
    start_thread();
  }
  release_lock();
  if (should_wake) wake_idle_thread();
  if (should_arm) set_standby_events(EPOLL_CTL_MOD, EPOLLIN);
}

void EventLoop::wake_idle_thread() { eventfd_write(wake_event_.get(), 1); }

bool EventLoop::add_to_epoll(const Descriptor& descriptor, uint32_t event_mask,
                             uint64_t event_id) {
  epoll_event event{.events = event_mask, .data = {.u64 = event_id}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0;
}

}  // namespace arenafs
