#pragma once

#include <coroutine>
#include <deque>
#include <list>
#include <map>

#include "base/units.h"
#include "runtime/task.h"

namespace arenafs {

class Scheduler;

// The awaitable that suspends a task until a deadline or a notification.
// co_await yields false if the deadline came first.
class [[nodiscard]] Waiter {
 public:
  using List = std::list<Waiter*>;

  // `list` is null for a plain timer.
  Waiter(Scheduler& scheduler, List* list, TimePoint deadline)
      : scheduler_(scheduler), list_(list), deadline_(deadline) {}
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  ~Waiter() { unlink(); }

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle);
  bool await_resume() const noexcept { return is_notified_; }

  // Queues the suspended task.
  void wake(bool is_notified);
  // Removes the waiter from its list and from the timers.
  void unlink();

 private:
  Scheduler& scheduler_;
  List* list_;
  TimePoint deadline_;
  // Non-null while the waiter is linked.
  std::coroutine_handle<> handle_;
  List::iterator list_position_;
  std::multimap<TimePoint, Waiter*>::iterator timer_position_;
  bool is_notified_ = false;
};

// The tasks and timers of one process. Tasks are cooperative: the code between
// two co_await expressions is atomic with respect to every other task. A task
// resumes only from the ready queue, never inside spawn() or a notification.
//
// Tasks cannot be cancelled. They all end when the process stops, which must
// precede the destruction of the objects that they use.
class Scheduler {
 public:
  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  virtual ~Scheduler() { destroy_tasks(); }

  // Monotonic, and advances while the process or the machine is suspended.
  virtual TimePoint get_time() const = 0;

  // Queues `task` to run concurrently with the caller.
  void spawn(Task<void> task);

  Waiter sleep_until(TimePoint deadline) { return {*this, nullptr, deadline}; }
  Waiter sleep_for(Duration duration) {
    return sleep_until(get_time() + duration);
  }
  // Lets every task that is ready run first.
  Waiter yield() { return sleep_until(TimePoint::min()); }

 protected:
  bool has_ready_task() const { return !ready_tasks_.empty(); }
  // Resumes the oldest ready task. Requires has_ready_task().
  void run_next_task();
  // Returns kNoDeadline if no timer is pending.
  TimePoint get_next_deadline() const;
  // Queues the tasks whose deadline is at or before `now`.
  void fire_timers(TimePoint now);
  // Destroys every task. None may be running, and none runs afterwards.
  void destroy_tasks();

 private:
  friend class Waiter;
  struct RootTask;

  static RootTask run_root_task(Task<void> task);

  std::deque<std::coroutine_handle<>> ready_tasks_;
  std::multimap<TimePoint, Waiter*> timers_;
  std::list<std::coroutine_handle<>> root_tasks_;
};

}  // namespace arenafs
