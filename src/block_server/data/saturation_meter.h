#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <map>
#include <string>

#include "runtime/scheduler.h"

namespace arenafs::block {

// The load of one LUN, for `status` and the metrics.
class SaturationMeter {
 public:
  explicit SaturationMeter(Scheduler& scheduler) : scheduler_(scheduler) {}

  static constexpr Duration kSampleInterval = 500ms;
  void record_sample(bool has_backlog) {
    samples_ = static_cast<uint8_t>(samples_ << 1 | (has_backlog ? 1 : 0));
  }
  // Whether six of the last eight samples had a backlog.
  bool is_saturated() const { return std::popcount(samples_) >= 6; }

  // Records that a mount has left the LUN for a faster one, for `period`.
  void record_avoidance(std::string_view member_name, Duration period) {
    // Bridges the time in which the mount tries the LUN again.
    constexpr Duration kRetryDuration = 15s;
    const TimePoint now = scheduler_.get_time();
    std::erase_if(expiries_,
                  [now](const auto& entry) { return entry.second <= now; });
    expiries_[std::string(member_name)] = now + period + kRetryDuration;
  }
  uint32_t count_avoiding_mounts() const {
    return static_cast<uint32_t>(
        std::ranges::count_if(expiries_, [this](const auto& entry) {
          return entry.second > scheduler_.get_time();
        }));
  }

 private:
  Scheduler& scheduler_;
  // One bit each, the latest lowest.
  uint8_t samples_ = 0;
  // By member name.
  std::map<std::string, TimePoint> expiries_;
};

}  // namespace arenafs::block
