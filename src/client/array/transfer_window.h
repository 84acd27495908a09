#pragma once

#include <list>

#include "base/units.h"
#include "runtime/scheduler.h"

namespace arenafs {

// Limits the bytes of a mount's requests in flight, by their latency. It needs
// no knowledge of the bottleneck, which can be a disk or either side's link.
// See journal/flow-control.md.
class TransferWindow {
 public:
  struct Transfer {
    uint64_t size;
    // The bytes in flight at its start, its own included.
    uint64_t backlog_size;
    TimePoint start_time;
    // The value of `ended_size_` at its start.
    uint64_t ended_size;
  };
  using Position = std::list<Transfer>::iterator;

  static constexpr uint64_t kInitialLimit = 4 * kMiB;

  explicit TransferWindow(Scheduler& scheduler,
                          uint64_t initial_limit = kInitialLimit)
      : scheduler_(scheduler), limit_(initial_limit) {}

  bool has_room() const { return used_size_ < limit_; }
  uint64_t get_limit() const { return limit_; }
  uint64_t get_used_size() const { return used_size_; }
  TimePoint get_sample_time() const { return sample_time_; }
  bool is_idle() const { return transfers_.empty(); }
  // Returns the time since the last transfer ended, or zero during one.
  // Requires an earlier transfer.
  Duration get_idle_duration() const {
    return is_idle() ? scheduler_.get_time() - update_time_ : Duration();
  }
  // Whether a successful transfer contributes to estimate_rate().
  bool has_completed_transfer() const { return completed_size_ > 0; }

  Position start_transfer(uint64_t size);
  enum class Outcome {
    kFailed,
    // The latency includes the flush of earlier transfers, so it does not show
    // the path's queue.
    kFlushed,
    kTransferred,
  };
  void end_transfer(Position position, Outcome outcome);

  // Returns this mount's share of the path in bytes per second, or nothing if
  // no transfer has shown it recently. Large requests make the estimate
  // coarse: `is_optimistic` takes the next one as complete.
  std::optional<double> estimate_rate(bool is_optimistic);
  // Returns the recent latency, or the oldest transfer's age if that is higher.
  Duration estimate_latency() const;

 private:
  bool has_samples() const;
  void update_busy_time();
  std::optional<double> estimate_rate_from_latency() const;

  Scheduler& scheduler_;
  // Oldest first.
  std::list<Transfer> transfers_;
  uint64_t used_size_ = 0;
  // Of all transfers that have ended.
  uint64_t ended_size_ = 0;
  uint64_t limit_;
  // Moving averages over the samples.
  double average_backlog_size_ = 0;
  Duration average_latency_{};
  TimePoint sample_time_ = TimePoint::min();
  // Decaying sums over the time with a transfer in progress. Unlike a latency,
  // they include the flush of what a page cache has accepted at once.
  double busy_seconds_ = 0;
  double completed_size_ = 0;
  TimePoint update_time_ = TimePoint::min();
};

}  // namespace arenafs
