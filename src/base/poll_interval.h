#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace arenafs {

// Returns `interval`, or more if `poller_count` tasks would together poll over
// 10,000 times a second. Their polls would delay the work that they wait for.
inline Duration scale_poll_interval(Duration interval, uint64_t poller_count) {
  return std::max<Duration>(interval,
                            static_cast<int64_t>(poller_count) * 100us);
}

}  // namespace arenafs
