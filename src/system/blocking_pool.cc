#include "system/blocking_pool.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "system/idle_wait.h"

namespace arenafs {

bool BlockingPool::try_run(std::function<void()> function,
                           Duration spin_duration) {
  Worker* idle_worker = nullptr;
  for (Worker& worker : workers_) {
    const State state = worker.state;
    if (state == State::kRunning) continue;
    if (idle_worker == nullptr || state == State::kSpinning) {
      idle_worker = &worker;
    }
    if (state == State::kSpinning) break;
  }
  if (idle_worker == nullptr) idle_worker = &workers_.emplace_back();
  return idle_worker->start_function(std::move(function), spin_duration);
}

void BlockingPool::join_threads() {
  for (Worker& worker : workers_) {
    while (worker.state == State::kRunning) std::this_thread::sleep_for(100us);
    if (worker.state != State::kExited) worker.start_function(nullptr, {});
    if (worker.thread.joinable()) worker.thread.join();
  }
  workers_.clear();
}

void BlockingPool::Worker::run_functions() {
  using std::chrono::steady_clock;
  while (wait_for_work(state, State::kSleeping, State::kExited)) {
    if (function == nullptr) return;
    std::exchange(function, nullptr)();
    const auto deadline = steady_clock::now() + spin_duration;
    state = State::kSpinning;
    while (state == State::kSpinning && steady_clock::now() < deadline) {
      std::this_thread::yield();
    }
    State expected = State::kSpinning;
    state.compare_exchange_strong(expected, State::kSleeping);
  }
}

bool BlockingPool::Worker::start_function(std::function<void()> next,
                                          Duration next_spin_duration) {
  function = std::move(next);
  spin_duration = next_spin_duration;
  const State previous_state = state.exchange(State::kRunning);
  if (previous_state == State::kSleeping) wake_worker(state);
  if (previous_state != State::kExited) return true;
  if (thread.joinable()) thread.join();
  try {
    thread = std::thread(&Worker::run_functions, this);
  } catch (const std::system_error&) {
    state = State::kExited;
    return false;
  }
  return true;
}

}  // namespace arenafs
