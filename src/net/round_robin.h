#pragma once

#include "runtime/synchronization.h"

namespace arenafs {

// Lets a bounded number of tasks run in each pass through the scheduler's ready
// queue, in order of arrival. However many of them have work, other tasks then
// wait only for that number of turns.
class RoundRobin {
 public:
  static constexpr uint64_t kTurnsPerPass = 32;

  // Must outlive the scheduler's tasks.
  explicit RoundRobin(Scheduler& scheduler)
      : scheduler_(scheduler), turn_started_(scheduler) {}

  // A turn lasts until this number changes.
  uint64_t get_pass() const { return pass_; }
  // After false, the caller must await wait_for_turn().
  bool try_take_turn();
  Waiter wait_for_turn() { return turn_started_.wait(); }

 private:
  Task<void> run_passes();

  Scheduler& scheduler_;
  uint64_t pass_ = 1;
  // Nonzero exactly while run_passes() is running.
  uint64_t turn_count_ = 0;
  Condition turn_started_;
};

}  // namespace arenafs
