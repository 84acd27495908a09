#pragma once

#include <algorithm>

#include "base/units.h"

namespace arenafs {

// Tells whether an event loop's parallel calls have lately needed more than an
// eighth of a CPU. Only those of a loaded metadata leader do. Its tasks are
// then the bottleneck, so they keep one thread and its CPU cache, and other
// threads make all longer calls. See journal/leader-throughput.md.
class ParallelLoad {
 public:
  void record_call(Duration expected_duration, TimePoint now) {
    drain_time_ = std::min(std::max(drain_time_, now) + 8 * expected_duration,
                           now + kCapacity);
  }

  bool has_calls() const { return drain_time_ != TimePoint::min(); }
  bool is_high(TimePoint now) const { return drain_time_ > now + kThreshold; }

 private:
  static constexpr Duration kThreshold = 10ms;
  static constexpr Duration kCapacity = 60ms;

  // A leaky bucket, which is empty from this time on.
  TimePoint drain_time_ = TimePoint::min();
};

}  // namespace arenafs
