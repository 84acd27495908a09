#include "block_server/data/link_meter.h"

#include <algorithm>
#include <cmath>

namespace arenafs::block {
namespace {

// The time constants of the averages, and of the peak.
constexpr double kCurrentSeconds = 0.25;
constexpr double kSustainedSeconds = 2;
constexpr double kPeakSeconds = 60;
// A healthy link that delays a request has had a burst at its full rate shortly
// before.
constexpr Duration kBurstInterval = 200ms;
constexpr Duration kUpdateInterval = 50ms;
constexpr Duration kDelayLifetime = 600ms;
constexpr Duration kActivityLifetime = 1s;
// A delay at this fraction of the peak rate shows a saturated link. Its queue
// can outlast the requests, the longer the more delays there were.
constexpr double kSaturatedFraction = 0.8;
constexpr Duration kDrainPerDelay = 100ms;
constexpr Duration kMaxDrainDuration = 2s;
// After a pause of the server, all reports of a delay arrive together.
constexpr Duration kMinDelaySpan = 100ms;

}  // namespace

void LinkMeter::record_request(std::string_view member_name) {
  update_rates();
  auto entry = request_times_.find(member_name);
  if (entry == request_times_.end()) {
    // Also bounds the map of a server that sends no heartbeats.
    count_active_mounts();
    entry = request_times_.emplace(member_name, TimePoint()).first;
  }
  entry->second = scheduler_.get_time();
}

uint32_t LinkMeter::count_active_mounts() {
  const TimePoint limit = scheduler_.get_time() - kActivityLifetime;
  std::erase_if(request_times_,
                [limit](const auto& entry) { return entry.second < limit; });
  return static_cast<uint32_t>(request_times_.size());
}

void LinkMeter::record_delay(std::string_view member_name) {
  update_rates();
  const TimePoint now = scheduler_.get_time();
  delay_times_[std::string(member_name)] = now;
  if (std::max(rates_[0].current, rates_[1].current) >
      kSaturatedFraction * peak_rate_) {
    saturation_expiry_ =
        std::min(std::max(saturation_expiry_, now) + kDrainPerDelay,
                 now + kMaxDrainDuration);
  }
}

proto::LinkLoad LinkMeter::describe_load() {
  update_rates();
  proto::LinkLoad load;
  const bool is_draining = scheduler_.get_time() < saturation_expiry_;
  load.set_current_rate(static_cast<uint64_t>(
      std::max(std::ranges::max(burst_rates_), is_draining ? peak_rate_ : 0)));
  load.set_peak_rate(static_cast<uint64_t>(peak_rate_));
  load.set_delayed_mount_count(count_delayed_mounts());
  load.set_active_mount_count(count_active_mounts());
  if (!is_slow_) last_delayed_count_ = load.delayed_mount_count();
  return load;
}

void LinkMeter::update_rates() {
  const TimePoint now = scheduler_.get_time();
  // Bounds the cost per request.
  if (now - update_time_ < kUpdateInterval) return;
  const double seconds =
      std::chrono::duration<double>(now - std::exchange(update_time_, now))
          .count();
  const auto update = [seconds](Rates& rates, uint64_t total_size) {
    const double rate =
        static_cast<double>(total_size -
                            std::exchange(rates.total_size, total_size)) /
        seconds;
    rates.current =
        std::lerp(rate, rates.current, std::exp(-seconds / kCurrentSeconds));
    rates.sustained = std::lerp(rate, rates.sustained,
                                std::exp(-seconds / kSustainedSeconds));
  };
  update(rates_[0], received_size_);
  update(rates_[1], get_delivered_size_());
  peak_rate_ = std::max({peak_rate_ * std::exp(-seconds / kPeakSeconds),
                         rates_[0].sustained, rates_[1].sustained});
  const auto count = (now - interval_start_time_) / kBurstInterval;
  interval_start_time_ += count * kBurstInterval;
  const auto end =
      std::shift_left(burst_rates_.begin(), burst_rates_.end(), count);
  std::fill(end, burst_rates_.end(), 0);
  burst_rates_.back() =
      std::max({burst_rates_.back(), rates_[0].current, rates_[1].current});
}

uint32_t LinkMeter::count_delayed_mounts() {
  const TimePoint limit = scheduler_.get_time() - kDelayLifetime;
  std::erase_if(delay_times_,
                [limit](const auto& entry) { return entry.second < limit; });
  if (delay_times_.empty()) return 0;
  const auto [first, last] = std::ranges::minmax_element(
      delay_times_, {}, [](const auto& entry) { return entry.second; });
  return last->second - first->second < kMinDelaySpan
             ? 0
             : static_cast<uint32_t>(delay_times_.size());
}

}  // namespace arenafs::block
