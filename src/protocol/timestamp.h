#pragma once

#include <cstdint>

#include "protocol/types.pb.h"

namespace arenafs {

// Requires wall_time_ns >= 0.
inline proto::Timestamp make_timestamp(int64_t wall_time_ns) {
  constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
  proto::Timestamp timestamp;
  timestamp.set_seconds(wall_time_ns / kNanosecondsPerSecond);
  timestamp.set_nanoseconds(
      static_cast<uint32_t>(wall_time_ns % kNanosecondsPerSecond));
  return timestamp;
}

}  // namespace arenafs
