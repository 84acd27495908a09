#pragma once

#include "runtime/scheduler.h"

namespace arenafs::metadata_server {

// A scheduler whose clock and tasks advance only on request.
class ManualScheduler final : public Scheduler {
 public:
  using Scheduler::destroy_tasks;

  TimePoint get_time() const override { return now_; }

  // Moves the clock, then runs tasks until none is ready.
  void advance_clock(Duration duration) {
    now_ += duration;
    fire_timers(now_);
    while (has_ready_task()) run_next_task();
  }

 private:
  TimePoint now_{1000s};
};

}  // namespace arenafs::metadata_server
