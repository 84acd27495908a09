#pragma once

#include <algorithm>

#include "runtime/scheduler.h"

namespace arenafs::block {

enum class QueueTarget {
  kThroughput,
  // Reads wait long for the device, so the base latency can be the queue of
  // another LUN.
  kBounded,
  // A mount with priority can start to read at any time.
  kShort,
  // Its reads wait for the device.
  kMinimal,
};

// The bytes that may wait in a device, whose queue no later read can overtake.
// It follows the device's throughput, so that the queue has a bounded duration.
// See journal/flow-control.md.
class BacklogLimit {
 public:
  // A transfer of up to `base_size` shows the latency without a queue.
  BacklogLimit(Scheduler& scheduler, uint64_t base_size)
      : scheduler_(scheduler), base_size_(base_size) {}

  // Other users of the device can have slowed it since an old transfer.
  uint64_t get_size() const {
    return scheduler_.get_time() < expiry_ ? size_
                                           : std::min(size_, kInitialSize);
  }

  // Records that the device needed `latency` for a backlog of `backlog_size`.
  void record_transfer(uint64_t backlog_size, Duration latency,
                       QueueTarget queue_target) {
    size_ = get_size();
    if (backlog_size <= base_size_ || latency < base_latency_)
      base_latency_ = latency;
    const Duration target = compute_target(queue_target);
    const double ratio =
        std::min(kMaxGrowth, std::chrono::duration<double>(target) /
                                 std::max(latency, Duration(1)));
    const auto size =
        static_cast<uint64_t>(static_cast<double>(backlog_size) * ratio);
    // A small backlog does not confirm a high limit.
    if (2 * size >= size_) expiry_ = scheduler_.get_time() + kLifetime;
    size_ =
        ratio >= 1
            ? std::max(size_, size)
            : std::min(size_, std::max({size, size_ / 4,
                                        queue_target == QueueTarget::kThroughput
                                            ? base_size_
                                            : 1}));
  }

  static constexpr Duration kShortDelay = 20ms;

 private:
  Duration compute_target(QueueTarget queue_target) const {
    if (queue_target == QueueTarget::kMinimal) return kShortDelay;
    // The base latency can include the queue of another LUN.
    if (queue_target == QueueTarget::kShort)
      return std::min(base_latency_, kShortDelay) + kShortDelay;
    if (queue_target == QueueTarget::kBounded) return 2 * kLongDelay;
    return base_latency_ * 3 / 2 + kLongDelay;
  }

  static constexpr Duration kLongDelay = 200ms;
  static constexpr uint64_t kInitialSize = 2 * kMiB;
  static constexpr Duration kLifetime = 2s;
  // A cache hit says little about the device.
  static constexpr double kMaxGrowth = 4;

  Scheduler& scheduler_;
  const uint64_t base_size_;
  uint64_t size_ = kInitialSize;
  TimePoint expiry_ = TimePoint::min();
  Duration base_latency_{};
};

}  // namespace arenafs::block
