#include "metadata_server/lease_durations.h"

#include <algorithm>

#include "metadata/state.h"

namespace arenafs::metadata_server {
namespace {

// The limit keeps sums with a time from overflowing.
Duration convert_duration(uint64_t duration_ns) {
  return Duration(std::min<uint64_t>(duration_ns, Duration::max().count() / 4));
}

}  // namespace

LeaseDurations get_recorded_leases(const metadata::StateMachine& state) {
  const metadata::Globals& globals = state.get_state()->globals;
  return {convert_duration(globals.membership_lease_ns),
          convert_duration(globals.cache_lease_ns)};
}

LeaseDurations get_grantable_leases(const metadata::StateMachine& state,
                                    const TimerConfig& timers) {
  const LeaseDurations recorded = get_recorded_leases(state);
  return {std::min(recorded.membership, timers.membership_lease),
          std::min(recorded.cache, timers.cache_lease)};
}

LeaseDurations get_longest_leases(const metadata::StateMachine& state,
                                  const TimerConfig& timers) {
  const LeaseDurations recorded = get_recorded_leases(state);
  return {std::max(recorded.membership, timers.membership_lease),
          std::max(recorded.cache, timers.cache_lease)};
}

proto::Command make_lease_command(LeaseDurations durations) {
  proto::Command command;
  proto::RecordLeaseDurations& record =
      *command.mutable_record_lease_durations();
  record.set_membership_lease_ns(durations.membership.count());
  record.set_cache_lease_ns(durations.cache.count());
  return command;
}

}  // namespace arenafs::metadata_server
