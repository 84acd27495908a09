#include "client/array/progress_monitor.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs {
namespace {

// Above the age at which a block server reports a call as a backlog.
constexpr Duration kOverdueAge = 300ms;
constexpr Duration kProbeInterval = 500ms;

}  // namespace

Task<void> ProgressMonitor::run_probes() {
  TimePoint next_probe_time = TimePoint::min();
  while (!start_times_.empty()) {
    const TimePoint now = scheduler_.get_time();
    const TimePoint due_time =
        std::max(next_probe_time, start_times_.front() + kOverdueAge);
    if (now < due_time) {
      co_await scheduler_.sleep_until(due_time);
      continue;
    }
    const Result<std::optional<Duration>> backlog = co_await probe_();
    next_probe_time = scheduler_.get_time() + kProbeInterval;
    if (backlog.has_error()) continue;
    const std::optional<Duration> idle_duration = backlog.get_value();
    if (!idle_duration) {
      no_backlog_time_ = now;
      continue;
    }
    COUNT_EVENT("client.lun_backlogged");
    backlog_time_ = now;
    progress_time_ = std::max(progress_time_, now - *idle_duration);
  }
  is_running_ = false;
}

}  // namespace arenafs
