#pragma once

#include <chrono>
#include <cstdint>

namespace arenafs {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of one process's monotonic clock. Never compare two processes'.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

// The alignment of every address, length and buffer in I/O on the array.
inline constexpr uint64_t kBlockSize = 4 * kKiB;

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}
constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return divide_rounding_up(value, multiple) * multiple;
}
constexpr uint64_t round_down(uint64_t value, uint64_t multiple) {
  return value / multiple * multiple;
}

}  // namespace arenafs
