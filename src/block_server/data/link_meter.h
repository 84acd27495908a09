#pragma once

#include <array>
#include <functional>
#include <map>
#include <string>

#include "protocol/lun.pb.h"
#include "runtime/scheduler.h"

namespace arenafs::block {

// Measures the traffic between a block server and the mounts, by which the
// leader tells a slow link from a busy one. See journal/slow-server-moves.md.
class LinkMeter {
 public:
  // `get_delivered_size` returns the total of the bytes that have reached the
  // mounts. Replies that wait for the link must not count.
  LinkMeter(Scheduler& scheduler, std::function<uint64_t()> get_delivered_size)
      : scheduler_(scheduler),
        get_delivered_size_(std::move(get_delivered_size)),
        update_time_(scheduler.get_time()),
        interval_start_time_(update_time_) {}

  void record_received_bytes(uint64_t size) { received_size_ += size; }
  void record_request(std::string_view member_name);
  // Records that a request of the member is overdue, although no disk is.
  void record_delay(std::string_view member_name);
  proto::LinkLoad describe_load();

  // Sets the leader's decision.
  void set_slow(bool is_slow) { is_slow_ = is_slow; }
  bool is_slow() const { return is_slow_; }
  // Returns the mounts whose delays have made the leader move the LUNs.
  uint32_t count_avoiding_mounts() const {
    return is_slow_ ? last_delayed_count_ : 0;
  }

 private:
  // Exponential moving averages, in bytes per second.
  struct Rates {
    double current = 0;
    double sustained = 0;
    // Of the direction, at the last update.
    uint64_t total_size = 0;
  };

  void update_rates();
  // Both also erase the expired entries.
  uint32_t count_active_mounts();
  uint32_t count_delayed_mounts();

  Scheduler& scheduler_;
  const std::function<uint64_t()> get_delivered_size_;
  uint64_t received_size_ = 0;
  TimePoint update_time_;
  // Received, and sent.
  std::array<Rates, 2> rates_;
  double peak_rate_ = 0;
  // The highest `current` rate of each recent interval, the latest last.
  std::array<double, 4> burst_rates_{};
  TimePoint interval_start_time_;
  // Until when the link counts as carrying `peak_rate_`.
  TimePoint saturation_expiry_ = TimePoint::min();
  // The last delay of each member, by name.
  std::map<std::string, TimePoint> delay_times_;
  // The same for its last request.
  std::map<std::string, TimePoint, std::less<>> request_times_;
  uint32_t last_delayed_count_ = 0;
  bool is_slow_ = false;
};

}  // namespace arenafs::block
