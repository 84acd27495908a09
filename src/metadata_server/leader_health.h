#pragma once

#include <algorithm>

#include "base/counter.h"
#include "base/units.h"

namespace arenafs::metadata_server {

// Measures for how long the leader has been able to answer members without an
// interruption. A lost quorum, a stalled log, an overload and a pause of the
// process all show as a gap between two confirmations of its health.
class LeaderHealth {
 public:
  LeaderHealth(Duration max_gap, TimePoint now)
      : max_gap_(max_gap), healthy_since_(now), last_confirmation_time_(now) {}

  // The period at which the leader must confirm its health.
  Duration get_probe_interval() const { return max_gap_ / 4; }

  void record_confirmation(TimePoint now) {
    if (!is_healthy(now)) {
      COUNT_EVENT("metadata_server.timers_restarted");
      healthy_since_ = now;
    }
    last_confirmation_time_ = now;
  }

  // Returns the part of [start_time, now] that follows the last interruption.
  Duration get_healthy_duration(TimePoint start_time, TimePoint now) const {
    if (!is_healthy(now)) return 0s;
    return now - std::max(start_time, healthy_since_);
  }

 private:
  bool is_healthy(TimePoint now) const {
    return now - last_confirmation_time_ <= max_gap_;
  }

  Duration max_gap_;
  TimePoint healthy_since_;
  TimePoint last_confirmation_time_;
};

}  // namespace arenafs::metadata_server
