#include "system/event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/counter.h"
#include "system/idle_wait.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

// About the cost of putting a core to sleep and waking it.
constexpr Duration kSpinDuration = 100us;
// Covers a log write, so that a series of mutations wakes no thread. A round of
// heartbeats is too short for a burst. See journal/mutation-latency.md.
constexpr Duration kBurstSpinDuration = 1ms;
constexpr uint64_t kMinBurstLength = 8;
// A helper starts with kSpinDuration, and earns twice the duration of each
// call.
constexpr Duration kMaxHelperSpinDuration = 300us;
// Beyond this count, a thread becomes a helper only if calls are queued.
constexpr size_t kMaxSpareHelperCount = 2;
// The lock holder cannot keep more helpers busy.
constexpr size_t kMaxHelperCount = 8;
// This many idle threads never exit, so that a light load starts none.
constexpr size_t kMinStandbyThreadCount = 1;
constexpr Duration kTakeoverDelay = 2ms;
// This many queued calls per thread justify waking another helper.
constexpr uint64_t kBacklogLimit = 6;
// The threads of the pool spin for this long while the ParallelLoad is high.
constexpr Duration kLoadedSpinDuration = 60us;
// The tasks of such a loop handle batches, so kTasksPerPoll would take too
// long.
constexpr Duration kLoadedPollInterval = 200us;
// About four times the cost of sending a wake-up.
constexpr Duration kMinPooledCallDuration = 60us;

bool add_to_epoll(const Descriptor& epoll, const Descriptor& descriptor,
                  uint32_t event_mask, uint64_t event_id) {
  epoll_event event{.events = event_mask, .data = {.u64 = event_id}};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0;
}

// The events of the standby epoll descriptor.
constexpr uint64_t kArmedEventId = 0;
constexpr uint64_t kWakeEventId = 1;
constexpr uint64_t kTakeoverEventId = 2;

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

SubmittedCall::SubmittedCall(EventLoop& loop, CallDuration duration,
                             absl::FunctionRef<int64_t()> system_call)
    : loop_(loop),
      duration_(loop.adjust_duration(duration)),
      system_call_(system_call),
      waiter_(loop.get_scheduler(), nullptr, kNoDeadline) {}

bool SubmittedCall::await_ready() {
  if (duration_ == CallDuration::kPooled) return false;
  // A long call stays on this thread, whose CPU cache has its data.
  if (duration_ == CallDuration::kShort && loop_.should_queue_call()) {
    return false;
  }
  result_ = loop_.call_system(duration_, system_call_);
  return true;
}

bool SubmittedCall::await_suspend(std::coroutine_handle<> handle) {
  if (duration_ != CallDuration::kPooled) {
    loop_.queue_call(*this);
  } else if (!loop_.try_run_in_blocking_pool(*this)) {
    result_ = loop_.call_system(CallDuration::kLong, system_call_);
    return false;
  }
  ++loop_.suspended_call_count_;
  waiter_.await_suspend(handle);
  return true;
}

EventLoop::EventLoop(SystemRuntime& runtime)
    : runtime_(runtime),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      standby_epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)),
      takeover_timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) {
  // No descriptor is read: each write or expiry is a new edge.
  const bool is_created =
      add_to_epoll(standby_epoll_, wake_event_, EPOLLIN | EPOLLET,
                   kWakeEventId) &&
      add_to_epoll(standby_epoll_, takeover_timer_, EPOLLIN | EPOLLET,
                   kTakeoverEventId) &&
      add_to_epoll(epoll_, timer_, EPOLLIN | EPOLLET, kTimerEventId);
  CHECK(is_created, "cannot create the event loop: {}", describe_errno(errno));
  set_standby_events(EPOLL_CTL_ADD, EPOLLIN);
}

Scheduler& EventLoop::get_scheduler() { return runtime_; }

void EventLoop::run(Task<void> main_task) {
  mutex_.lock();
  is_stopping_ = false;
  runtime_.spawn(run_main_task(std::move(main_task)));
  run_worker();
  // No thread starts or retires after `is_stopping_` is set.
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  if (retired_thread_.joinable()) retired_thread_.join();
  blocking_pool_.join_threads();
  calls_.clear();
  suspended_call_count_ = 0;
  runtime_.destroy_tasks();
}

Task<void> EventLoop::run_main_task(Task<void> main_task) {
  co_await main_task;
  is_stopping_ = true;
}

void EventLoop::call_unlocked(CallDuration duration,
                              absl::FunctionRef<void()> function) {
  if (duration >= CallDuration::kLong) {
    hand_off_and_release_lock();
  } else if (duration == CallDuration::kUsuallyShort) {
    arm_takeover_and_release_lock();
    drain_queued_calls();
  } else {
    release_lock();
  }
  function();
  mutex_.lock();
  if (is_poller()) may_replace_poller_ = false;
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
  if (!add_to_epoll(epoll_, watched->descriptor, event_mask,
                    watched->watch_id)) {
    return make_error(ErrorCode::kUnavailable, "epoll_ctl failed: {}",
                      describe_errno(errno));
  }
  return watched;
}

void EventLoop::run_worker() {
  while (!is_stopping_) {
    const bool has_work = claim_poller_role() && poll();
    if (runtime_.has_ready_task()) {
      run_ready_tasks();
    } else if (!has_work && !is_stopping_ && !wait_as_standby()) {
      return;
    }
  }
  resign_as_poller();
  mutex_.unlock();
  // Each exiting thread wakes the next.
  wake_idle_thread();
}

void EventLoop::run_ready_tasks() {
  const TimePoint start_time =
      parallel_load_.has_calls() ? runtime_.get_time() : TimePoint();
  const bool is_loaded = parallel_load_.is_high(start_time);
  for (uint64_t task_count = 0;
       task_count < kTasksPerPoll && runtime_.has_ready_task() && !is_stopping_;
       ++task_count) {
    runtime_.run_next_task();
    if (is_loaded && runtime_.get_time() >= start_time + kLoadedPollInterval)
      break;
  }
}

bool EventLoop::claim_poller_role() {
  std::thread::id poller = poller_;
  if (poller != std::thread::id()) return poller == std::this_thread::get_id();
  return poller_.compare_exchange_strong(poller, std::this_thread::get_id());
}

void EventLoop::resign_as_poller() {
  if (is_poller()) poller_ = std::thread::id();
}

bool EventLoop::poll() {
  if (is_standby_armed_ && is_standby_armed_.exchange(false)) {
    set_standby_events(EPOLL_CTL_MOD, 0);
  }
  if (is_poller_notified_) is_poller_notified_ = false;
  const bool must_repeat = poll_hook_ && poll_hook_();
  TimePoint spin_deadline = get_spin_deadline();
  if (must_repeat) spin_deadline = TimePoint::min();
  std::array<epoll_event, 64> events;
  const bool may_sleep = !must_repeat && is_waiting_only_for_events();
  const bool must_yield = must_repeat && !runtime_.has_ready_task();
  const int64_t event_count = call_system(CallDuration::kShort, [&] {
    drain_queued_calls();
    const int count = wait_for_events(events, spin_deadline, may_sleep);
    if (count == 0 && must_yield) std::this_thread::yield();
    return count;
  });
  CHECK(event_count >= 0, "epoll_wait: {}", describe_errno(-event_count));
  resume_completed_calls();
  for (const epoll_event& event : std::span(events).first(event_count)) {
    dispatch_event(event.data.u64, event.events);
  }
  const TimePoint now = runtime_.get_time();
  if (wait_start_time_ && (event_count > 0 || runtime_.has_ready_task())) {
    should_spin_ = now - *wait_start_time_ < 2 * kSpinDuration;
    burst_length_ =
        now - *wait_start_time_ < kBurstSpinDuration ? burst_length_ + 1 : 0;
    wait_start_time_.reset();
  }
  // After the events, so that a reply wins over a simultaneous timeout.
  runtime_.fire_timers(now);
  return event_count > 0 || must_repeat || is_poller_notified_ ||
         calls_.get_size() > 0;
}

TimePoint EventLoop::get_spin_deadline() {
  if (runtime_.has_ready_task()) return TimePoint::min();
  const TimePoint now = runtime_.get_time();
  if (!wait_start_time_) wait_start_time_ = now;
  if (burst_length_ >= kMinBurstLength && cpu_load_.has_spare_cpu(now)) {
    return *wait_start_time_ + kBurstSpinDuration;
  }
  const bool may_spin = should_spin_ && cpu_load_.has_spare_cpu(now);
  return may_spin ? *wait_start_time_ + kSpinDuration : now;
}

bool EventLoop::is_waiting_only_for_events() const {
  return !runtime_.has_ready_task() && suspended_call_count_ == 0 &&
         standby_thread_count_ == threads_.size();
}

int EventLoop::wait_for_events(std::span<epoll_event> events,
                               TimePoint spin_deadline, bool may_sleep) {
  while (true) {
    const bool is_spinning = spin_deadline != TimePoint::min() &&
                             runtime_.get_time() < spin_deadline;
    const int count =
        epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()),
                   may_sleep && !is_spinning ? -1 : 0);
    if (count != 0 || spin_deadline == TimePoint::min() ||
        is_poller_notified_ || calls_.has_completed()) {
      return count;
    }
    if (!is_spinning) {
      // The helpers may have been preempted.
      run_queued_call();
      return 0;
    }
    // A disk flush needs kernel workers, which can be bound to this CPU.
    std::this_thread::yield();
  }
}

void EventLoop::dispatch_event(uint64_t event_id, uint32_t event_mask) {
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

bool EventLoop::should_queue_call() const {
  const uint64_t size = calls_.get_size();
  return (runtime_.has_ready_task() || size > 0 || helper_count_ > 0) &&
         size < CallQueue<SubmittedCall>::kCapacity;
}

void EventLoop::queue_call(SubmittedCall& call) {
  calls_.push(&call);
  const size_t helper_count = helper_count_;
  if (helper_count < kMaxHelperCount &&
      calls_.get_size() >= kBacklogLimit * (helper_count + 1)) {
    request_helper();
  }
}

void EventLoop::request_helper() {
  if (is_wake_pending_ || is_wake_pending_.exchange(true)) return;
  if (standby_thread_count_ <= helper_count_) start_thread();
  wake_idle_thread();
}

CallDuration EventLoop::classify_parallel_call(Duration expected_duration) {
  const TimePoint now = runtime_.get_time();
  parallel_load_.record_call(expected_duration, now);
  return expected_duration >= kMinPooledCallDuration ? CallDuration::kPooled
                                                     : CallDuration::kShort;
}

CallDuration EventLoop::adjust_duration(CallDuration duration) {
  const bool is_pooled = duration != CallDuration::kShort &&
                         parallel_load_.has_calls() &&
                         parallel_load_.is_high(runtime_.get_time());
  return is_pooled ? CallDuration::kPooled : duration;
}

bool EventLoop::is_spinning_under_load(TimePoint now) {
  return parallel_load_.is_high(now) && cpu_load_.has_spare_cpu(now);
}

bool EventLoop::try_run_in_blocking_pool(SubmittedCall& call) {
  COUNT_EVENT("system.blocking_call_passed");
  const auto make_call = [this, &call] {
    call.result_ = retry_system_call(call.system_call_);
    calls_.push_completed(&call);
    if (!has_poller()) wake_idle_thread();
  };
  const bool should_spin = is_spinning_under_load(runtime_.get_time());
  return blocking_pool_.try_run(make_call,
                                should_spin ? kLoadedSpinDuration : Duration());
}

bool EventLoop::run_queued_call() {
  SubmittedCall* call = calls_.pop();
  if (call == nullptr) return false;
  call->result_ = retry_system_call(call->system_call_);
  calls_.push_completed(call);
  return true;
}

void EventLoop::drain_queued_calls() {
  if (helper_count_ > 0) return;
  for (uint64_t count = calls_.get_size(); count > 0; --count) {
    run_queued_call();
  }
}

void EventLoop::resume_completed_calls() {
  for (SubmittedCall* call = calls_.take_completed(); call != nullptr;
       call = call->next_completed) {
    --suspended_call_count_;
    call->waiter_.wake(/*is_notified=*/true);
  }
}

bool EventLoop::wait_as_standby() {
  const bool was_poller = is_poller();
  resign_as_poller();
  // A helper that completed a call may have seen this thread as the poller.
  if (was_poller && calls_.has_completed()) return true;
  const bool should_arm = was_poller && claim_standby_arming();
  ++standby_thread_count_;
  release_lock();
  if (should_arm) set_standby_events(EPOLL_CTL_MOD, EPOLLIN);
  if (was_poller && !wait_idle() && try_retire_thread()) return false;
  return wait_for_poller_role();
}

bool EventLoop::wait_for_poller_role() {
  while (!claim_poller_role()) {
    run_helper();
    if (claim_poller_role()) break;
    if (!wait_idle() && try_retire_thread()) return false;
  }
  mutex_.lock();
  --standby_thread_count_;
  return true;
}

bool EventLoop::try_retire_thread() {
  std::unique_lock lock(mutex_);
  // run() reads `threads_` without the lock once the loop is stopping.
  if (is_stopping_ || standby_thread_count_ <= kMinStandbyThreadCount)
    return false;
  const auto position = std::ranges::find(threads_, std::this_thread::get_id(),
                                          &std::thread::get_id);
  if (position == threads_.end()) return false;
  --standby_thread_count_;
  std::thread previous = std::exchange(retired_thread_, std::move(*position));
  threads_.erase(position);
  lock.unlock();
  if (previous.joinable()) previous.join();
  return true;
}

void EventLoop::run_helper() {
  TimePoint now = runtime_.get_time();
  const bool is_needed =
      ++helper_count_ <= kMaxSpareHelperCount || calls_.get_size() > 0;
  Duration spin_budget =
      is_needed && cpu_load_.has_spare_cpu(now) ? kSpinDuration : Duration();
  do {
    const bool has_run = run_queued_call();
    if (!has_run) pause_cpu();
    const TimePoint start_time = std::exchange(now, runtime_.get_time());
    spin_budget += has_run ? 2 * (now - start_time) : start_time - now;
    spin_budget = std::min(spin_budget, kMaxHelperSpinDuration);
  } while (spin_budget > Duration() && has_poller());
  --helper_count_;
}

bool EventLoop::wait_idle() {
  epoll_event event{};
  const int event_count =
      epoll_wait(standby_epoll_.get(), &event, 1, kIdleThreadTimeout / 1ms);
  if (event_count <= 0) return event_count < 0;
  if (event.data.u64 == kArmedEventId) is_standby_armed_ = false;
  if (event.data.u64 == kWakeEventId) is_wake_pending_ = false;
  if (event.data.u64 == kTakeoverEventId) handle_takeover_timer();
  return true;
}

bool EventLoop::claim_standby_arming() {
  return helper_count_ == 0 && !has_poller() &&
         !is_standby_armed_.exchange(true);
}

void EventLoop::set_standby_events(int operation, uint32_t event_mask) {
  epoll_event event{.events = event_mask | EPOLLONESHOT,
                    .data = {.u64 = kArmedEventId}};
  const int status =
      epoll_ctl(standby_epoll_.get(), operation, epoll_.get(), &event);
  CHECK(status == 0, "epoll_ctl: {}", describe_errno(errno));
}

void EventLoop::start_thread() {
  if (is_stopping_ || threads_.size() + 1 >= kMaxThreadCount) return;
  try {
    threads_.emplace_back([this] {
      is_wake_pending_ = false;
      if (wait_for_poller_role()) run_worker();
    });
    ++standby_thread_count_;
  } catch (const std::system_error&) {
    // The existing threads run the tasks when their calls return.
    COUNT_EVENT("system.thread_start_failed");
  }
}

void EventLoop::wake_idle_thread() { eventfd_write(wake_event_.get(), 1); }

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

void EventLoop::handle_takeover_timer() {
  mutex_.lock();
  is_takeover_armed_ = false;
  if (std::exchange(may_replace_poller_, false)) poller_ = std::thread::id();
  mutex_.unlock();
}

void EventLoop::arm_takeover_and_release_lock() {
  if (is_poller()) {
    may_replace_poller_ = true;
  } else if (runtime_.has_ready_task()) {
    is_poller_notified_ = true;
  }
  if (standby_thread_count_ == 0) start_thread();
  const bool should_arm = !std::exchange(is_takeover_armed_, true);
  release_lock();
  if (should_arm) {
    const itimerspec setting{.it_value = {0, kTakeoverDelay.count()}};
    timerfd_settime(takeover_timer_.get(), 0, &setting, nullptr);
  }
}

void EventLoop::hand_off_and_release_lock() {
  resign_as_poller();
  const bool has_work = runtime_.has_ready_task() || calls_.get_size() > 0 ||
                        calls_.has_completed();
  bool should_wake = false;
  bool should_arm = false;
  if (has_work) is_poller_notified_ = true;
  if (standby_thread_count_ == 0 && !has_poller()) start_thread();
  if (helper_count_ == 0 && !has_poller()) {
    should_wake = has_work && !is_wake_pending_.exchange(true);
    should_arm = !is_wake_pending_ && claim_standby_arming();
  }
  release_lock();
  if (should_wake) wake_idle_thread();
  if (should_arm) set_standby_events(EPOLL_CTL_MOD, EPOLLIN);
}

}  // namespace arenafs
