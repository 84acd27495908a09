// The log records an upper bound on every lease that can still be in use. A
// leader raises it before it grants longer leases, and lowers it after the
// leases of earlier leaders have ended.
#pragma once

#include "config/config.h"
#include "metadata/state_machine.h"

namespace arenafs::metadata_server {

struct LeaseDurations {
  Duration membership{};
  Duration cache{};

  bool operator==(const LeaseDurations&) const = default;
};

// Zero before the first record, which version 0.1 never wrote.
LeaseDurations get_recorded_leases(const metadata::StateMachine& state);
// Returns the shorter of each recorded and configured duration.
LeaseDurations get_grantable_leases(const metadata::StateMachine& state,
                                    const TimerConfig& timers);
// Returns the longer of each recorded and configured duration.
LeaseDurations get_longest_leases(const metadata::StateMachine& state,
                                  const TimerConfig& timers);

proto::Command make_lease_command(LeaseDurations durations);

}  // namespace arenafs::metadata_server
