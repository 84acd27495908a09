#pragma once

#include <cstdint>
#include <vector>

#include "runtime/scheduler.h"

namespace arenafs {

// A condition variable for tasks. Other tasks can run between a notification
// and the resumption, so wait in a loop that tests the predicate.
class Condition {
 public:
  explicit Condition(Scheduler& scheduler) : scheduler_(scheduler) {}
  Condition(const Condition&) = delete;
  Condition& operator=(const Condition&) = delete;
  // Remaining waiters never resume.
  ~Condition();

  // co_await yields false if `deadline` passed without a notification.
  Waiter wait(TimePoint deadline = kNoDeadline) {
    return {scheduler_, &waiters_, deadline};
  }
  // Wakes the oldest waiter. Returns false if there is none.
  bool notify_one();
  void notify_all();

 private:
  Scheduler& scheduler_;
  Waiter::List waiters_;
};

// A counting semaphore with first-in, first-out admission. With a capacity of 1
// it is a mutex that can be held across co_await.
class Semaphore {
 public:
  // Releases its unit on destruction. Must not outlive the semaphore.
  class [[nodiscard]] Permit {
   public:
    Permit(Permit&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)) {}
    ~Permit();

   private:
    friend class Semaphore;
    explicit Permit(Semaphore& semaphore) : semaphore_(&semaphore) {}

    Semaphore* semaphore_;
  };

  Semaphore(Scheduler& scheduler, uint64_t capacity)
      : available_count_(capacity), released_(scheduler) {}

  Task<Permit> acquire();
  // Returns nothing if acquire() would wait.
  std::optional<Permit> try_acquire();

 private:
  uint64_t available_count_;
  Condition released_;
};

// Runs `tasks` concurrently and completes when all of them have.
Task<void> run_all(Scheduler& scheduler, std::vector<Task<void>> tasks);

namespace internal {
template <typename T>
Task<void> store_result(Task<T> task, std::optional<T>& result) {
  result.emplace(co_await task);
}
}  // namespace internal

// Runs `tasks` concurrently and returns their results in order.
template <typename T>
Task<std::vector<T>> collect_all(Scheduler& scheduler,
                                 std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  std::vector<Task<void>> storing_tasks;
  for (size_t index = 0; index < tasks.size(); ++index) {
    storing_tasks.push_back(
        internal::store_result(std::move(tasks[index]), slots[index]));
  }
  co_await run_all(scheduler, std::move(storing_tasks));
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

}  // namespace arenafs
