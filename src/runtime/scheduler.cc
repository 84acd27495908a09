#include "runtime/scheduler.h"

namespace arenafs {

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  if (deadline_ == TimePoint::min()) {
    scheduler_.ready_tasks_.push_back(handle);
    return;
  }
  handle_ = handle;
  if (list_ != nullptr) list_position_ = list_->insert(list_->end(), this);
  if (deadline_ != kNoDeadline) {
    // Most deadlines are the latest. Equal ones stay in insertion order.
    auto& timers = scheduler_.timers_;
    timer_position_ = timers.emplace_hint(timers.end(), deadline_, this);
  }
}

void Waiter::wake(bool is_notified) {
  is_notified_ = is_notified;
  scheduler_.ready_tasks_.push_back(handle_);
  unlink();
}

void Waiter::unlink() {
  if (!std::exchange(handle_, {})) return;
  if (list_ != nullptr) list_->erase(list_position_);
  if (deadline_ != kNoDeadline) scheduler_.timers_.erase(timer_position_);
}

// A coroutine that destroys itself on completion.
struct Scheduler::RootTask {
  struct promise_type {
    promise_type() = default;
    ~promise_type() { owner->erase(position); }

    RootTask get_return_object() {
      return {std::coroutine_handle<promise_type>::from_promise(*this)};
    }
    static std::suspend_always initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    static void unhandled_exception() { std::terminate(); }

    std::list<std::coroutine_handle<>>* owner = nullptr;
    std::list<std::coroutine_handle<>>::iterator position;
  };

  std::coroutine_handle<promise_type> handle;
};

Scheduler::RootTask Scheduler::run_root_task(Task<void> task) { co_await task; }

void Scheduler::spawn(Task<void> task) {
  const auto handle = run_root_task(std::move(task)).handle;
  handle.promise().owner = &root_tasks_;
  handle.promise().position = root_tasks_.insert(root_tasks_.end(), handle);
  ready_tasks_.push_back(handle);
}

void Scheduler::run_next_task() {
  const std::coroutine_handle<> handle = ready_tasks_.front();
  ready_tasks_.pop_front();
  handle.resume();
}

TimePoint Scheduler::get_next_deadline() const {
  return timers_.empty() ? kNoDeadline : timers_.begin()->first;
}

void Scheduler::fire_timers(TimePoint now) {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    timers_.begin()->second->wake(/*is_notified=*/false);
  }
}

void Scheduler::destroy_tasks() {
  // Newest first: a task may refer to the frame of the task that spawned it.
  while (!root_tasks_.empty()) {
    const std::coroutine_handle<> handle = root_tasks_.back();
    handle.destroy();
  }
  ready_tasks_.clear();
}

}  // namespace arenafs
