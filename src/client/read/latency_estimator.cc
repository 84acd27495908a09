#include "client/read/latency_estimator.h"

#include <algorithm>

namespace arenafs {
namespace {

constexpr double kHighLatencySeconds = 0.0025;
constexpr double kCongestedLatencySeconds = 0.2;
// Speculation plans with at most this share of a link, in bytes per second.
constexpr double kMaxRate = 200e6;
constexpr double kInitialRate = 50e6;
// Latency beyond this multiple of the base is that of queues. If it justified
// speculation, that would lengthen them further.
constexpr double kMaxQueueFactor = 3;
constexpr double kBaseGrowthFactor = 1.02;
// The bulk requests in flight are what the link carries in this time, or two
// round trips. The minimum covers the servers' varying latencies.
constexpr double kMinWindowSeconds = 0.04;
constexpr uint64_t kMinWindowSize = 12 * kMiB;
constexpr Duration kOverdueLatency = 150ms;
constexpr uint64_t kMaxMissCost = 2 * kMiB;

// Equal steps up and down converge to the median, whatever the outliers are.
void update_median(double& median, double sample) {
  constexpr double kStepFactor = 1.125;
  median = median == 0
               ? sample
               : std::clamp(sample, median / kStepFactor, median * kStepFactor);
}

}  // namespace

LatencyEstimator::Position LatencyEstimator::start_request(uint64_t size,
                                                           TimePoint now) {
  auto& requests = size >= kBulkSize ? bulk_requests_ : short_requests_;
  return requests.insert(requests.end(),
                         {size, requests.empty(), delivered_size_, now});
}

void LatencyEstimator::end_request(Position position, bool has_succeeded,
                                   TimePoint now) {
  const Request request = *position;
  const bool is_bulk = request.size >= kBulkSize;
  (is_bulk ? bulk_requests_ : short_requests_).erase(position);
  const double seconds =
      std::chrono::duration<double>(now - request.start_time).count();
  if (!has_succeeded || seconds == 0) return;
  if (!is_bulk) {
    record_latency(seconds);
    return;
  }
  // A mount that only streams has no other samples of the latency.
  if (request.is_first) record_latency(seconds / 2);
  delivered_size_ += request.size;
  // The requests in flight share the bottleneck, so those that ended meanwhile
  // count too.
  const auto size =
      static_cast<double>(delivered_size_ - request.delivered_size);
  update_median(rate_,
                size / std::max(seconds - base_latency_seconds_, seconds / 4));
}

uint64_t LatencyEstimator::get_free_size(TimePoint now) const {
  if (!is_latency_high()) return UINT64_MAX;
  const double seconds = std::max(kMinWindowSeconds, 2 * base_latency_seconds_);
  uint64_t free_size =
      std::max(static_cast<uint64_t>(get_rate() * seconds), kMinWindowSize);
  // An overdue request waits at a slow server, and does not occupy the link.
  const TimePoint overdue_time =
      now - std::max(kOverdueLatency, 2 * get_latency());
  for (auto request = bulk_requests_.rbegin();
       request != bulk_requests_.rend() && free_size > 0 &&
       request->start_time > overdue_time;
       ++request) {
    free_size -= std::min(free_size, request->size);
  }
  return free_size;
}

Duration LatencyEstimator::get_latency() const {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(latency_seconds_));
}

bool LatencyEstimator::is_congested() const {
  return latency_seconds_ > kCongestedLatencySeconds;
}

bool LatencyEstimator::is_latency_high() const {
  return latency_seconds_ >= kHighLatencySeconds;
}

uint64_t LatencyEstimator::get_miss_cost() const {
  const auto cost = static_cast<uint64_t>(
      std::min(latency_seconds_, kMaxQueueFactor * base_latency_seconds_) *
      std::min(get_rate(), kMaxRate));
  return cost < kBulkSize || is_congested() ? 0 : std::min(cost, kMaxMissCost);
}

double LatencyEstimator::get_rate() const {
  return rate_ == 0 ? kInitialRate : rate_;
}

void LatencyEstimator::record_latency(double seconds) {
  update_median(latency_seconds_, seconds);
  base_latency_seconds_ =
      base_latency_seconds_ == 0
          ? seconds
          : std::min(seconds, base_latency_seconds_ * kBaseGrowthFactor);
}

}  // namespace arenafs
