#include "client/array/progress_monitor.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs {
namespace {

constexpr Duration kProbeInterval = 500ms;

}  // namespace

Task<void> ProgressMonitor::run_probes() {
  do {
    co_await scheduler_.sleep_for(kProbeInterval);
    const TimePoint now = scheduler_.get_time();
    if (start_times_.empty() || now - start_times_.front() < kProbeInterval) {
      continue;
    }
    const Result<std::optional<Duration>> backlog = co_await probe_();
    if (backlog.has_error()) continue;
    const std::optional<Duration> idle_duration = backlog.get_value();
    if (!idle_duration) {
      no_backlog_time_ = now;
      continue;
    }
    COUNT_EVENT("client.lun_backlogged");
    progress_time_ = std::max(progress_time_, now - *idle_duration);
  } while (!start_times_.empty());
  is_running_ = false;
}

}  // namespace arenafs
