#include "runtime/synchronization.h"

namespace arenafs {
namespace {

Task<void> run_and_count(Task<void> task, size_t& pending_count,
                         Condition& completed) {
  co_await task;
  if (--pending_count == 0) completed.notify_all();
}

}  // namespace

Condition::~Condition() {
  while (!waiters_.empty()) waiters_.front()->unlink();
}

bool Condition::notify_one() {
  if (waiters_.empty()) return false;
  waiters_.front()->wake(/*is_notified=*/true);
  return true;
}

void Condition::notify_all() {
  while (notify_one()) {
  }
}

Semaphore::Permit::~Permit() {
  // The unit passes directly to the oldest waiter.
  if (semaphore_ != nullptr && !semaphore_->released_.notify_one()) {
    ++semaphore_->available_count_;
  }
}

Task<Semaphore::Permit> Semaphore::acquire() {
  if (available_count_ > 0) {
    --available_count_;
  } else {
    co_await released_.wait();
  }
  co_return Permit(*this);
}

std::optional<Semaphore::Permit> Semaphore::try_acquire() {
  if (available_count_ == 0) return std::nullopt;
  --available_count_;
  return Permit(*this);
}

Task<void> run_all(Scheduler& scheduler, std::vector<Task<void>> tasks) {
  if (tasks.empty()) co_return;
  size_t pending_count = tasks.size() - 1;
  Condition completed(scheduler);
  for (size_t index = 1; index < tasks.size(); ++index) {
    scheduler.spawn(
        run_and_count(std::move(tasks[index]), pending_count, completed));
  }
  Task<void> first_task = std::move(tasks.front());
  co_await first_task;
  while (pending_count > 0) co_await completed.wait();
}

}  // namespace arenafs
