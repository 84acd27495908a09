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
    const auto [previous_duration, previous_time] =
        std::exchange(samples_[lun_id], {idle_duration, now});
    if (idle_duration < previous_duration &&
        previous_duration >= kMinDuration) {
      const Duration key = std::chrono::ceil<std::chrono::seconds>(
          std::min(previous_duration, kMaxEndedCallDuration));
      end_times_[key] = std::min(now, previous_time + kMaxProbeInterval);
    }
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

  // Returns the duration of the longest call or stall that has ended since
  // `time`, or zero.
  Duration get_ended_call_duration(TimePoint time) const {
    Duration longest_duration{};
    for (const auto& [duration, end_time] : end_times_) {
      if (end_time >= time) longest_duration = duration;
    }
    return longest_duration;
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
  static constexpr Duration kMaxEndedCallDuration = 30s;
  // The probes of a LUN pause when this mount has no request for it.
  static constexpr Duration kMaxProbeInterval = 4s;

  struct Sample {
    Duration idle_duration{};
    TimePoint time;
  };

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
  std::map<LunId, Sample> samples_;
  // By duration in whole seconds: when such a call last ended.
  std::map<Duration, TimePoint> end_times_;
  LongCall completed_call_;
  LongCall running_call_;
  TimePoint fast_flush_time_ = TimePoint::min();
};

}  // namespace arenafs
