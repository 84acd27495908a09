#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "base/identifiers.h"
#include "runtime/scheduler.h"

namespace arenafs {

// Measures, from the replies to probes, how long the disk calls of one block
// server take. See journal/bug-slow-array-fails-close.md.
class DiskCallMeter {
 public:
  // `idle_duration` is the time since the LUN's backlog advanced, or zero
  // without a backlog.
  void record_probe(LunId lun_id, Duration idle_duration, TimePoint now) {
    const Duration previous_duration =
        std::exchange(idle_durations_[lun_id], idle_duration);
    // The backlog of a slow disk outlasts a call. That of a stall ends with it.
    if (idle_duration < previous_duration && idle_duration > Duration()) {
      completed_call_.record_duration(previous_duration, now,
                                      kCompletedCallLifetime);
    }
    // It says nothing about a server that has had a fast flush meanwhile.
    if (now - idle_duration > fast_flush_time_) {
      running_call_.record_duration(
          std::min(idle_duration, kMaxRunningCallDuration), now,
          kRunningCallLifetime);
    }
  }

  // Records a request that has made data durable within `latency`.
  void record_flush(Duration latency, TimePoint now) {
    if (latency >= kMinDuration) return;
    fast_flush_time_ = now;
    completed_call_ = running_call_ = {};
  }

  // Both return zero without a recent long call.
  Duration get_completed_call_duration(TimePoint now) const {
    return completed_call_.get_duration(now);
  }
  Duration get_running_call_duration(TimePoint now) const {
    return running_call_.get_duration(now);
  }

 private:
  static constexpr Duration kMinDuration = 1s;
  // A running call can also be stalled.
  static constexpr Duration kMaxRunningCallDuration = 4s;
  static constexpr Duration kRunningCallLifetime = 2s;
  static constexpr Duration kCompletedCallLifetime = 120s;

  struct LongCall {
    Duration duration{};
    TimePoint expiry = TimePoint::min();

    Duration get_duration(TimePoint now) const {
      return now < expiry ? duration : Duration();
    }
    // Short reads between the long writes do not lower the estimate.
    void record_duration(Duration sample, TimePoint now, Duration lifetime) {
      if (sample >= std::max(kMinDuration, get_duration(now) / 2))
        *this = {sample, now + lifetime};
    }
  };

  // Of each LUN's last probe.
  std::map<LunId, Duration> idle_durations_;
  LongCall completed_call_;
  LongCall running_call_;
  TimePoint fast_flush_time_ = TimePoint::min();
};

}  // namespace arenafs
