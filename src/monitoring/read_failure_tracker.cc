#include "monitoring/read_failure_tracker.h"

#include <vector>

#include "base/counter.h"

namespace arenafs {
namespace {

constexpr Duration kSampleInterval = 1s;
// Shorter than the delay of each alert, so that one failure raises none.
constexpr Duration kReportDuration = 30s;

std::vector<std::string> list_counter_names(Role role) {
  if (role == Role::kMount) return {"client.read_failed"};
  if (role != Role::kBlockServer) return {};
  return {"block.read_failed", "block.scrub_read_failed",
          "block.access_beyond_end"};
}

}  // namespace

struct ReadFailureTracker::State {
  void sample_counters() {
    uint64_t count = 0;
    for (const std::string& name : counter_names) count += get_counter(name);
    if (std::exchange(failure_count, count) != count) {
      report_end_time = runtime.get_time() + kReportDuration;
    }
  }

  Runtime& runtime;
  const std::vector<std::string> counter_names;
  uint64_t failure_count = 0;
  TimePoint report_end_time = TimePoint::min();
};

ReadFailureTracker::ReadFailureTracker(Runtime& runtime, Role role)
    : state_(
          std::make_shared<State>(State{runtime, list_counter_names(role)})) {
  if (!state_->counter_names.empty()) runtime.spawn(run_sampler(state_));
}

Task<void> ReadFailureTracker::run_sampler(std::shared_ptr<State> state) {
  while (true) {
    state->sample_counters();
    co_await state->runtime.sleep_for(kSampleInterval);
  }
}

std::string ReadFailureTracker::get_health_error() const {
  state_->sample_counters();
  if (state_->runtime.get_time() >= state_->report_end_time) return "";
  return fmt::format("a read has failed in the last {} s",
                     kReportDuration / 1s);
}

}  // namespace arenafs
