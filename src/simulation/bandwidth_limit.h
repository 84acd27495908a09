#pragma once

#include <algorithm>

#include "base/units.h"

namespace arenafs {

// A disk or a link that transfers bytes in order of arrival.
class BandwidthLimit {
 public:
  // Zero removes the limit.
  void set_rate(uint64_t bytes_per_second) {
    bytes_per_second_ = static_cast<int64_t>(bytes_per_second);
  }
  bool is_limited() const { return bytes_per_second_ > 0; }

  // Queues `size` bytes at `now`. Returns the delay until their transfer ends.
  Duration add_transfer(Duration now, uint64_t size) {
    if (!is_limited()) return {};
    idle_time_ = std::max(idle_time_, now) +
                 Duration(1s) * static_cast<int64_t>(size) / bytes_per_second_;
    return idle_time_ - now;
  }

 private:
  int64_t bytes_per_second_ = 0;
  Duration idle_time_{};
};

}  // namespace arenafs
