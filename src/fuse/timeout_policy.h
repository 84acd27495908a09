#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace arenafs::fuse {

// Chooses the timeout of one item of the kernel's cache. A change of the item
// has to wait for that timeout, so an item gets one only after repeated use,
// and only for a fraction of the time for which it has been constant.
class TimeoutPolicy {
 public:
  // Counts one request for the item. Returns its timeout, which can be zero.
  Duration record_use(TimePoint now, Duration max_timeout) {
    if (use_count_++ == 0) first_use_time_ = now;
    last_use_time_ = now;
    if (use_count_ <= kUncachedUseCount) return {};
    return std::min(max_timeout, (now - first_use_time_) / kAgeDivisor);
  }

  // Whether the item's record is no longer worth its memory.
  bool is_idle(TimePoint now) const { return now > last_use_time_ + kIdleTime; }

  static constexpr Duration kIdleTime = 5s;

 private:
  // Above the lookups of one name by mv, rm -r or mkdir -p.
  static constexpr uint64_t kUncachedUseCount = 6;
  static constexpr int kAgeDivisor = 8;

  uint64_t use_count_ = 0;
  TimePoint first_use_time_;
  TimePoint last_use_time_;
};

}  // namespace arenafs::fuse
