#pragma once

#include <algorithm>
#include <deque>

#include "base/counter.h"
#include "base/units.h"

namespace arenafs::metadata_server {

// Measures for how long the leader has been able to answer members. A lost
// quorum, a stalled log, an overload and a pause of the process all show as a
// gap between two confirmations of its health.
class LeaderHealth {
 public:
  LeaderHealth(Duration max_gap, TimePoint now)
      : max_gap_(max_gap), healthy_since_(now), last_confirmation_time_(now) {}

  // The period at which the leader must confirm its health.
  Duration get_probe_interval() const { return max_gap_ / 4; }

  void record_confirmation(TimePoint now) {
    if (!is_healthy(now)) {
      COUNT_EVENT("metadata_server.timers_restarted");
      if (is_period_counted(last_confirmation_time_)) {
        earlier_periods_.push_front({healthy_since_, last_confirmation_time_});
        if (earlier_periods_.size() > kMaxPeriodCount) {
          earlier_periods_.pop_back();
        }
      }
      healthy_since_ = now;
    }
    last_confirmation_time_ = now;
  }

  // Returns the part of [start_time, now] that follows the last interruption,
  // or half of all its healthy time if that is longer. So one interruption
  // restarts a timer, and repeated ones cannot postpone its end for ever.
  Duration get_healthy_duration(TimePoint start_time, TimePoint now) const {
    if (!is_healthy(now)) return 0s;
    const Duration current = now - std::max(start_time, healthy_since_);
    if (!is_period_counted(now)) return current;
    Duration total = current;
    for (const Period& period : earlier_periods_) {
      if (period.end_time <= start_time) break;
      total += period.end_time - std::max(start_time, period.start_time);
    }
    return std::max(current, total / 2);
  }

 private:
  struct Period {
    TimePoint start_time;
    TimePoint end_time;
  };

  static constexpr size_t kMaxPeriodCount = 16;

  bool is_healthy(TimePoint now) const {
    return now - last_confirmation_time_ <= max_gap_;
  }
  // A member can need most of a shorter period to find the leader again.
  bool is_period_counted(TimePoint end_time) const {
    return end_time - healthy_since_ >= 2 * max_gap_;
  }

  Duration max_gap_;
  TimePoint healthy_since_;
  TimePoint last_confirmation_time_;
  // The latest first.
  std::deque<Period> earlier_periods_;
};

}  // namespace arenafs::metadata_server
