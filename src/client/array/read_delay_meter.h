#pragma once

#include <algorithm>

#include "runtime/scheduler.h"

namespace arenafs {

// Tells whether a mount's short reads wait in a queue. On its own link they
// wait behind its writes to all servers, which no window of one server bounds.
class ReadDelayMeter {
 public:
  void record_read(Duration latency, TimePoint now) {
    min_latency_ = std::min(min_latency_, latency);
    const bool is_delayed = latency > 2 * min_latency_ + kMinDelay;
    delayed_fraction_ += ((is_delayed ? 1 : 0) - delayed_fraction_) / 16;
    if (delayed_fraction_ > kMinDelayedFraction) expiry_ = now + kLifetime;
  }
  bool are_reads_delayed(TimePoint now) const { return now < expiry_; }

 private:
  // Shorter delays come from the CPUs.
  static constexpr Duration kMinDelay = 5ms;
  // Above the share of one slow server among those of a striped file.
  static constexpr double kMinDelayedFraction = 0.3;
  // Outlasts the pause between two frames of a job.
  static constexpr Duration kLifetime = 2s;

  Duration min_latency_ = 1h;
  // A moving average over the reads.
  double delayed_fraction_ = 0;
  TimePoint expiry_ = TimePoint::min();
};

}  // namespace arenafs
