#include "system/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>

#include "base/counter.h"
#include "system/system_runtime.h"

namespace arenafs {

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
  loop.watched_descriptors_.erase(watch_id);
}

EventLoop::EventLoop(SystemRuntime& runtime)
    : runtime_(runtime),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  // Neither descriptor is read: each write or expiry is a new edge.
  const bool is_created = add_to_epoll(wake_event_, EPOLLIN, kWakeEventId) &&
                          add_to_epoll(timer_, EPOLLIN, kTimerEventId);
  CHECK(is_created, "cannot create the event loop: {}", describe_errno(errno));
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

void EventLoop::enter_from_foreign_thread(Task<void> task) {
  mutex_.lock();
  runtime_.spawn(std::move(task));
  run_ready_tasks();
  if (runtime_.has_ready_task()) {
    hand_off_and_release_lock();
  } else {
    release_lock();
  }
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
    Descriptor descriptor) {
  auto watched =
      std::make_unique<WatchedDescriptor>(*this, std::move(descriptor));
  if (!add_to_epoll(watched->descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP,
                    watched->watch_id)) {
    return make_error(ErrorCode::kUnavailable, "epoll_ctl failed: {}",
                      describe_errno(errno));
  }
  return watched;
}

void EventLoop::run_worker() {
  while (!is_stopping_) {
    poll_events(/*may_block=*/!runtime_.has_ready_task());
    run_ready_tasks();
  }
  mutex_.unlock();
  // Each exiting thread wakes the next.
  wake_idle_thread();
}

void EventLoop::run_ready_tasks() {
  for (uint64_t task_count = 0;
       task_count < kTasksPerPoll && runtime_.has_ready_task() && !is_stopping_;
       ++task_count) {
    runtime_.run_next_task();
  }
}

void EventLoop::poll_events(bool may_block) {
  std::array<epoll_event, 64> events;
  if (may_block) ++idle_thread_count_;
  const int64_t event_count = call_system(CallDuration::kShort, [&] {
    return epoll_wait(epoll_.get(), events.data(), events.size(),
                      may_block ? -1 : 0);
  });
  if (may_block) --idle_thread_count_;
  CHECK(event_count >= 0, "epoll_wait: {}", describe_errno(-event_count));
  for (const epoll_event& event : std::span(events).first(event_count)) {
    dispatch_event(event.data.u64, event.events);
  }
  // After the events, so that a reply wins over a simultaneous timeout.
  runtime_.fire_timers(runtime_.get_time());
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
  bool should_wake = false;
  if (idle_thread_count_ > 0) {
    should_wake =
        runtime_.has_ready_task() && !std::exchange(is_wake_pending_, true);
  } else if (!is_stopping_ && threads_.size() + 1 < kMaxThreadCount) {
    start_thread();
  }
  release_lock();
  if (should_wake) wake_idle_thread();
}

void EventLoop::wake_idle_thread() { eventfd_write(wake_event_.get(), 1); }

bool EventLoop::add_to_epoll(const Descriptor& descriptor, uint32_t event_mask,
                             uint64_t event_id) {
  epoll_event event{.events = event_mask | EPOLLET, .data = {.u64 = event_id}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0;
}

}  // namespace arenafs
