#pragma once

#include <absl/cleanup/cleanup.h>

#include "runtime/scheduler.h"

namespace arenafs::block {

// Measures the fraction of time in which a LUN serves requests of mounts.
class LoadMeter {
 public:
  explicit LoadMeter(Scheduler& scheduler)
      : scheduler_(scheduler), window_start_time_(scheduler.get_time()) {}

  // Counts a request as running until the result is destroyed.
  [[nodiscard]] auto track_request() {
    if (request_count_++ == 0) busy_start_time_ = scheduler_.get_time();
    return absl::Cleanup([this] {
      if (--request_count_ == 0) add_busy_time(scheduler_.get_time());
    });
  }

  // Whether requests ran for a twentieth of the last window. The threshold is
  // low because LUNs often share their disks. A window ends at the first call
  // that is at least kWindowDuration after its start.
  bool is_busy() {
    const TimePoint now = scheduler_.get_time();
    if (now - window_start_time_ >= kWindowDuration) {
      if (request_count_ > 0) add_busy_time(now);
      is_busy_ = 20 * std::exchange(busy_duration_, {}) >=
                 now - std::exchange(window_start_time_, now);
    }
    return is_busy_;
  }

 private:
  static constexpr Duration kWindowDuration = 100ms;

  void add_busy_time(TimePoint now) {
    busy_duration_ += now - std::exchange(busy_start_time_, now);
  }

  Scheduler& scheduler_;
  TimePoint window_start_time_;
  TimePoint busy_start_time_;
  Duration busy_duration_{};
  uint64_t request_count_ = 0;
  bool is_busy_ = false;
};

}  // namespace arenafs::block
