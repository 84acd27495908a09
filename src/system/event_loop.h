#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <sys/epoll.h>

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "base/result.h"
#include "runtime/synchronization.h"
#include "system/blocking_pool.h"
#include "system/call_queue.h"
#include "system/cpu_load.h"
#include "system/descriptor.h"
#include "system/parallel_load.h"
#include "system/spinning_mutex.h"

namespace arenafs {

class EventLoop;
class SystemRuntime;

enum class CallDuration {
  // Shorter than a thread wake-up, so ready tasks wait for the call.
  kShort,
  // As kShort, but it can block. Another thread takes over within 2 ms then.
  kUsuallyShort,
  // Another thread takes over the ready tasks, timers and socket events.
  kLong,
  // Only for submit_call(). A thread of the BlockingPool makes the call, so
  // that the tasks keep this thread's CPU cache.
  kPooled,
};

// Returns the duration of a call that copies or checksums `byte_count` bytes.
constexpr CallDuration estimate_duration(uint64_t byte_count) {
  return byte_count >= 128 * kKiB ? CallDuration::kLong : CallDuration::kShort;
}

// Whether an I/O call in one direction may succeed. Events are edge-triggered:
// clear `is_ready` before the call, so that an event during the call is kept.
struct Readiness {
  explicit Readiness(Scheduler& scheduler) : changed(scheduler) {}

  void set_ready() {
    is_ready = true;
    changed.notify_all();
  }

  bool is_ready = true;
  Condition changed;
};

// A non-blocking descriptor that an EventLoop watches.
struct WatchedDescriptor {
  WatchedDescriptor(EventLoop& owner, Descriptor owned_descriptor);
  ~WatchedDescriptor();

  EventLoop& loop;
  Descriptor descriptor;
  uint64_t watch_id = 0;
  Readiness input;
  Readiness output;
  // No further event will announce the end of the input.
  bool is_hung_up = false;
};

enum class Trigger { kEdge, kLevelInput };

// The awaitable of EventLoop::submit_call().
class [[nodiscard]] SubmittedCall {
 public:
  SubmittedCall(EventLoop& loop, CallDuration duration,
                absl::FunctionRef<int64_t()> system_call);

  // Makes the call at once, unless it is to be queued.
  bool await_ready();
  bool await_suspend(std::coroutine_handle<> handle);
  int64_t await_resume() const { return result_; }

  SubmittedCall* next_completed = nullptr;

 private:
  friend class EventLoop;

  EventLoop& loop_;
  const CallDuration duration_;
  const absl::FunctionRef<int64_t()> system_call_;
  int64_t result_ = 0;
  Waiter waiter_;
};

// The threads of a SystemRuntime, and the lock under which they run its tasks.
// Except for run(), call the methods only from tasks.
//
// Waking a thread costs more than most requests, so a thread has three states:
//   Poller: takes events and runs their tasks, and spins briefly between events
//           if they arrive closely. Events wake no other thread meanwhile. It
//           resigns before a long call, and before it sleeps while another
//           thread has a call in progress.
//   Helper: makes queued system calls without the lock, spins briefly between
//           them, and replaces a poller that resigns.
//   Idle:   sleeps. An event wakes one if there is neither poller nor helper.
//           It exits after kIdleThreadTimeout, if enough others stand by.
class EventLoop {
 public:
  // Calls that can block indefinitely must be limited to fewer than this.
  static constexpr size_t kMaxThreadCount = 64;

  explicit EventLoop(SystemRuntime& runtime);

  // See SystemRuntime.
  void run(Task<void> main_task);

  // Calls `function` on the current thread without the lock.
  void call_unlocked(CallDuration duration, absl::FunctionRef<void()> function);
  // As call_unlocked(). Returns what retry_system_call() returns.
  int64_t call_system(CallDuration duration,
                      absl::FunctionRef<int64_t()> system_call);
  // As call_system(), but under load a kShort call is queued, and
  // can run on any thread in parallel with others. It must not block then.
  // While the ParallelLoad is high, the pool makes the longer calls.
  // `system_call` must outlive the co_await expression, so name it.
  SubmittedCall submit_call(CallDuration duration,
                            absl::FunctionRef<int64_t()> system_call) {
    return {*this, duration, system_call};
  }
  // Counts a call of Runtime::run_in_parallel(), and returns its kind.
  CallDuration classify_parallel_call(Duration expected_duration);
  // True now and then. A task whose calls all complete without suspension must
  // yield then, or it would starve the ready queue.
  bool should_yield() { return ++call_count_ % kTasksPerPoll == 0; }

  Result<std::unique_ptr<WatchedDescriptor>> watch(
      Descriptor descriptor, Trigger trigger = Trigger::kEdge);

  // The poller calls `hook` with the lock before each poll, and does not sleep
  // while it returns true. An empty function removes it.
  void set_poll_hook(std::function<bool()> hook) {
    poll_hook_ = std::move(hook);
  }

  Scheduler& get_scheduler();
  CpuLoad& get_cpu_load() { return cpu_load_; }

 private:
  friend struct WatchedDescriptor;
  friend class SubmittedCall;

  static constexpr uint64_t kTasksPerPoll = 64;
  static constexpr uint64_t kTimerEventId = 0;

  Task<void> run_main_task(Task<void> main_task);
  // Requires the lock, and releases it when the loop or this thread stops.
  void run_worker();
  // Returns after kTasksPerPoll tasks at most.
  void run_ready_tasks();

  bool is_poller() const { return poller_ == std::this_thread::get_id(); }
  bool has_poller() const { return poller_ != std::thread::id(); }
  // Returns whether this thread is the poller now. Needs no lock.
  bool claim_poller_role();
  void resign_as_poller();
  // Queues the tasks of events, completed calls and timers. Returns whether the
  // poller must poll again even if no task is ready.
  bool poll();
  // Returns the time until which the poller spins for an event.
  TimePoint get_spin_deadline();
  // Whether only an event can make a task ready. The poller then sleeps on
  // `epoll_` without resigning, because no thread would need to wake it.
  bool is_waiting_only_for_events() const;
  // Runs without the lock. Returns what epoll_wait(2) returns.
  int wait_for_events(std::span<epoll_event> events, TimePoint spin_deadline,
                      bool may_sleep);
  void dispatch_event(uint64_t event_id, uint32_t event_mask);

  bool should_queue_call() const;
  void queue_call(SubmittedCall& call);
  void request_helper();
  // Returns kPooled instead of `duration` if the ParallelLoad requires it.
  CallDuration adjust_duration(CallDuration duration);
  bool is_spinning_under_load(TimePoint now);
  bool try_run_in_blocking_pool(SubmittedCall& call);
  // Runs without the lock. Returns false if the queue is empty.
  bool run_queued_call();
  // Runs without the lock. Makes the queued calls, unless a helper does.
  void drain_queued_calls();
  void resume_completed_calls();

  // Resigns as the poller, and returns when there may be work, or false if
  // this thread must exit.
  bool wait_as_standby();
  // These four are called without the lock. The first acquires it, unless it
  // returns false as wait_as_standby() does.
  bool wait_for_poller_role();
  // Returns when there is no poller, or the spin budget is used up.
  void run_helper();
  // Returns false after kIdleThreadTimeout.
  bool wait_idle();
  // Removes this thread from the standby threads, unless it is needed.
  bool try_retire_thread();
  // Returns whether the caller must arm `standby_epoll_`, which it does without
  // the lock, because that can wake a thread.
  bool claim_standby_arming();
  void set_standby_events(int operation, uint32_t event_mask);
  void start_thread();
  void wake_idle_thread();
  void release_lock();
  // Makes sure that another thread serves events and the ready queue.
  void hand_off_and_release_lock();
  // The same, but only once `takeover_timer_` has expired.
  void arm_takeover_and_release_lock();
  // Called without the lock.
  void handle_takeover_timer();

  SystemRuntime& runtime_;
  const Descriptor epoll_;
  // Idle threads wait here. It watches `wake_event_` and `takeover_timer_`, and
  // while armed `epoll_`.
  const Descriptor standby_epoll_;
  const Descriptor wake_event_;
  const Descriptor timer_;
  const Descriptor takeover_timer_;

  CallQueue<SubmittedCall> calls_;
  CpuLoad cpu_load_;
  // The default value means that there is none. A thread that stops being a
  // helper or idle reads it afterwards, and a poller that resigns reads their
  // state afterwards, so at least one of them notices the other.
  ABSL_CACHELINE_ALIGNED std::atomic<std::thread::id> poller_;
  // A thread has left ready tasks to the poller.
  std::atomic<bool> is_poller_notified_ = false;
  std::atomic<size_t> helper_count_ = 0;
  // Set only under the lock. The thread that the event wakes clears them.
  std::atomic<bool> is_standby_armed_ = true;
  std::atomic<bool> is_wake_pending_ = false;

  // Guards the following members, the scheduler and the state of every task.
  ABSL_CACHELINE_ALIGNED SpinningMutex mutex_;
  // An event can arrive after its descriptor is closed, so it carries an ID.
  absl::flat_hash_map<uint64_t, WatchedDescriptor*> watched_descriptors_;
  uint64_t last_watch_id_ = kTimerEventId;
  std::function<bool()> poll_hook_;
  std::vector<std::thread> threads_;
  // The next thread that retires joins it, or else run() does.
  std::thread retired_thread_;
  // Threads that are starting, helpers or idle.
  size_t standby_thread_count_ = 0;
  // Submitted calls whose tasks have not been resumed.
  size_t suspended_call_count_ = 0;
  // When the poller ran out of work, if no event has arrived since.
  std::optional<TimePoint> wait_start_time_;
  // The latest wait for an event was short enough to be worth spinning.
  bool should_spin_ = false;
  // The number of consecutive waits that were shorter than kBurstSpinDuration.
  uint64_t burst_length_ = 0;
  bool is_stopping_ = false;
  bool is_takeover_armed_ = false;
  // The poller is inside a kUsuallyShort call.
  bool may_replace_poller_ = false;
  TimePoint armed_deadline_ = kNoDeadline;
  uint64_t call_count_ = 0;
  ParallelLoad parallel_load_;
  BlockingPool blocking_pool_;
};

}  // namespace arenafs
