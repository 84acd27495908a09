#include "metadata_server/snapshot_maintenance.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/counter.h"
#include "metadata/inodes.h"
#include "metadata/state.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kIdleInterval = 250ms;
// Leaves most of the state machine's time to the members.
constexpr Duration kPruneInterval = 10ms;
constexpr Duration kScheduleRetryInterval = 30s;

using RetryTimes = std::map<metadata::ScheduleKey, TimePoint>;

std::vector<metadata::ScheduleKey> list_due_schedules(
    const LeaderTerm& term, const RetryTimes& retry_times) {
  const uint64_t seconds =
      term.runtime.get_wall_time_ns() / metadata::kNanosecondsPerSecond;
  std::vector<metadata::ScheduleKey> keys;
  for (const auto& [key, schedule] :
       term.state.get_state()->snapshot_schedules.get_rows()) {
    if (schedule.is_due(key, seconds) && !retry_times.contains(key))
      keys.push_back(key);
  }
  return keys;
}

Task<void> run_schedule(LeaderTerm& term, metadata::ScheduleKey key,
                        RetryTimes& retry_times) {
  proto::Command command;
  proto::SnapshotSchedule& schedule =
      *command.mutable_directory_snapshot()->mutable_run_schedule();
  schedule.set_root_id(to_integer(key.root_id));
  schedule.set_period_seconds(key.period_seconds);
  const Result<AppliedCommand> applied =
      co_await term.proposer.execute_command(std::move(command));
  if (applied.has_error() || !applied.get_value().result.has_error() ||
      !term.is_active())
    co_return;
  COUNT_EVENT("metadata_server.scheduled_snapshot_failed");
  spdlog::error("the scheduled snapshot of {} failed: {}",
                term.state.find_path(key.root_id).value_or(""),
                applied.get_value().result.get_error().message);
  retry_times[key] = term.runtime.get_time() + kScheduleRetryInterval;
}

}  // namespace

Task<void> run_snapshot_maintenance(std::shared_ptr<LeaderTerm> term) {
  RetryTimes retry_times;
  while (term->is_active()) {
    std::erase_if(retry_times, [&](const auto& entry) {
      return entry.second <= term->runtime.get_time();
    });
    const bool must_prune =
        !term->state.get_state()->indexes.deleted_snapshot_ids.empty();
    const std::vector<metadata::ScheduleKey> keys =
        list_due_schedules(*term, retry_times);
    for (const metadata::ScheduleKey& key : keys)
      co_await run_schedule(*term, key, retry_times);
    if (must_prune) {
      COUNT_EVENT("metadata_server.snapshot_pruned");
      proto::Command command;
      command.mutable_directory_snapshot()->mutable_prune();
      std::ignore = co_await term->proposer.execute_command(std::move(command));
    }
    co_await term->runtime.sleep_for(must_prune ? kPruneInterval
                                                : kIdleInterval);
  }
}

}  // namespace arenafs::metadata_server
