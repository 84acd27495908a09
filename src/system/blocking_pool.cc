#include "system/blocking_pool.h"

#include <algorithm>
#include <system_error>
#include <utility>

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
  if (idle_worker == nullptr) {
    idle_worker = &workers_.emplace_back();
    try {
      idle_worker->thread = std::thread(&Worker::run_functions, idle_worker);
    } catch (const std::system_error&) {
      workers_.pop_back();
      return false;
    }
  }
  idle_worker->start_function(std::move(function), spin_duration);
  return true;
}

void BlockingPool::join_threads() {
  for (Worker& worker : workers_) {
    while (worker.state == State::kRunning) std::this_thread::sleep_for(100us);
    worker.start_function(nullptr, Duration());
    worker.thread.join();
  }
  workers_.clear();
}

void BlockingPool::Worker::run_functions() {
  using std::chrono::steady_clock;
  while (true) {
    state.wait(State::kSleeping);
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

void BlockingPool::Worker::start_function(std::function<void()> next,
                                          Duration next_spin_duration) {
  function = std::move(next);
  spin_duration = next_spin_duration;
  if (state.exchange(State::kRunning) == State::kSleeping) state.notify_one();
}

}  // namespace arenafs
