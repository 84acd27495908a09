#pragma once

#include <absl/base/optimization.h>

#include <atomic>
#include <deque>
#include <functional>
#include <thread>

#include "base/units.h"

namespace arenafs {

// Runs each function at once on a thread that does nothing else, so that it may
// block for any time. The caller bounds their number. One thread at a time may
// call the methods. A thread exits after kIdleThreadTimeout.
class BlockingPool {
 public:
  ~BlockingPool() { join_threads(); }

  // After `function`, its thread spins for up to `spin_duration`, during which
  // it needs no wake-up. Returns false if no thread is idle and none can be
  // started.
  bool try_run(std::function<void()> function, Duration spin_duration = {});
  // Waits for every function. The pool can be used again afterwards.
  void join_threads();

 private:
  enum class State { kRunning, kSpinning, kSleeping, kExited };

  struct ABSL_CACHELINE_ALIGNED Worker {
    void run_functions();
    // Requires that the worker is not running. An empty function ends it.
    // Returns false if its thread cannot be started.
    bool start_function(std::function<void()> next,
                        Duration next_spin_duration);

    std::atomic<State> state = State::kExited;
    // In kRunning, only `thread` accesses these two.
    std::function<void()> function;
    Duration spin_duration{};
    std::thread thread;
  };

  std::deque<Worker> workers_;
};

}  // namespace arenafs
