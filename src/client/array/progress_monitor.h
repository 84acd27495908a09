#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <list>
#include <optional>

#include "base/result.h"
#include "runtime/scheduler.h"

namespace arenafs {

// Asks the server of one LUN whether its queue advances, while requests to it
// are slow. Repeating a request that is only queued would lengthen that queue.
// See journal/saturated-array.md.
class ProgressMonitor {
 public:
  // Returns the time since the LUN's queue advanced, or nothing if it has no
  // queue. Fails if its server does not answer.
  using Probe = std::function<Task<Result<std::optional<Duration>>>()>;

  ProgressMonitor(Scheduler& scheduler, Probe probe)
      : scheduler_(scheduler), probe_(std::move(probe)) {}

  // Counts a request as pending until the result is destroyed.
  [[nodiscard]] auto track_request() {
    if (!std::exchange(is_running_, true)) scheduler_.spawn(run_probes());
    const auto position =
        start_times_.insert(start_times_.end(), scheduler_.get_time());
    return absl::Cleanup([this, position] { start_times_.erase(position); });
  }

  // Returns when the LUN's queue is last known to have advanced.
  TimePoint get_progress_time() const { return progress_time_; }
  // Returns when the LUN is last known to have had a queue.
  TimePoint get_backlog_time() const { return backlog_time_; }
  // Returns when the LUN is last known to have had no queue, so that the slow
  // requests were still in the network.
  TimePoint get_no_backlog_time() const { return no_backlog_time_; }

 private:
  Task<void> run_probes();

  Scheduler& scheduler_;
  Probe probe_;
  // Of the pending requests, oldest first.
  std::list<TimePoint> start_times_;
  bool is_running_ = false;
  TimePoint progress_time_ = TimePoint::min();
  TimePoint backlog_time_ = TimePoint::min();
  TimePoint no_backlog_time_ = TimePoint::min();
};

}  // namespace arenafs
