#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <thread>
#include <vector>

#include "base/result.h"
#include "runtime/synchronization.h"
#include "system/descriptor.h"
#include "system/spinning_mutex.h"

namespace arenafs {

class EventLoop;
class SystemRuntime;

enum class CallDuration {
  // Shorter than a thread wake-up, so ready tasks wait for the call.
  kShort,
  // Another thread takes over the ready tasks, timers and socket events.
  kLong,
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

// The threads of a SystemRuntime, and the lock under which they run its tasks.
// Except for run(), call the methods only from tasks.
//
// One thread at a time is the poller: it takes events and runs their tasks, and
// spins briefly between events if they arrive closely. Events wake no other
// thread meanwhile. The poller resigns before it sleeps or makes a long call,
// and then the next event wakes an idle thread, which takes over.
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
  // True now and then. A task whose calls all complete without suspension must
  // yield then, or it would starve the ready queue.
  bool should_yield() { return ++call_count_ % kTasksPerPoll == 0; }

  Result<std::unique_ptr<WatchedDescriptor>> watch(
      Descriptor descriptor, Trigger trigger = Trigger::kEdge);

  Scheduler& get_scheduler();

 private:
  friend struct WatchedDescriptor;

  static constexpr uint64_t kTasksPerPoll = 64;
  static constexpr uint64_t kWakeEventId = 0;
  static constexpr uint64_t kTimerEventId = 1;

  Task<void> run_main_task(Task<void> main_task);
  // Requires the lock, and releases it when the loop stops.
  void run_worker();
  // Returns after kTasksPerPoll tasks at most.
  void run_ready_tasks();
  bool is_poller() const { return poller_ == std::this_thread::get_id(); }
  void become_poller();
  // Returns whether the caller must arm `standby_epoll_`, which it does without
  // the lock, because that can wake a thread.
  bool resign_as_poller();
  // Returns false if no event arrived.
  bool poll_events(Duration spin_duration);
  // Resigns as the poller, and blocks until an event is pending.
  void wait_idle();
  void set_standby_events(int operation, uint32_t event_mask);
  void dispatch_event(uint64_t event_id, uint32_t event_mask);
  void start_thread();
  void release_lock();
  // Makes sure that another thread serves events and the ready queue.
  void hand_off_and_release_lock();
  void wake_idle_thread();
  bool add_to_epoll(const Descriptor& descriptor, uint32_t event_mask,
                    uint64_t event_id);

  SystemRuntime& runtime_;
  const Descriptor epoll_;
  // Idle threads wait here. It watches `epoll_` while there is no poller.
  const Descriptor standby_epoll_;
  const Descriptor wake_event_;
  const Descriptor timer_;

  // Guards the following members, the scheduler and the state of every task.
  SpinningMutex mutex_;
  // An event can arrive after its descriptor is closed, so it carries an ID.
  absl::flat_hash_map<uint64_t, WatchedDescriptor*> watched_descriptors_;
  uint64_t last_watch_id_ = kTimerEventId;
  std::vector<std::thread> threads_;
  // Threads that are starting or waiting for events.
  size_t idle_thread_count_ = 0;
  // The default value means that there is none.
  std::thread::id poller_;
  bool is_standby_armed_ = true;
  // The latest wait for an event was short enough to be worth spinning.
  bool should_spin_ = false;
  bool is_wake_pending_ = false;
  bool is_stopping_ = false;
  TimePoint armed_deadline_ = kNoDeadline;
  uint64_t call_count_ = 0;
};

}  // namespace arenafs
