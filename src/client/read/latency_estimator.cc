#include "client/read/latency_estimator.h"

#include <algorithm>

namespace arenafs {
namespace {

constexpr double kHighLatencySeconds = 0.0025;
constexpr double kCongestedLatencySeconds = 0.2;
// Speculation plans with at most this share of a link, in bytes per second.
constexpr double kMaxRate = 100e6;
// Latency beyond this multiple of the base is that of queues. If it justified
// speculation, that would lengthen them further.
constexpr double kMaxQueueFactor = 4;
constexpr double kBaseGrowthFactor = 1.02;
constexpr uint64_t kMaxMissCost = 2 * kMiB;

// Equal steps up and down converge to the median, whatever the outliers are.
void update_median(double& median, double sample) {
  constexpr double kStepFactor = 1.125;
  median = median == 0
               ? sample
               : std::clamp(sample, median / kStepFactor, median * kStepFactor);
}

}  // namespace

LatencyEstimator::Request LatencyEstimator::start_request(uint64_t size,
                                                          TimePoint now) {
  if (size >= kBulkSize) backlog_size_ += size;
  return {size, backlog_size_, now};
}

void LatencyEstimator::end_request(const Request& request, bool has_succeeded,
                                   TimePoint now) {
  const bool is_bulk = request.size >= kBulkSize;
  const uint64_t backlog_size = std::max(request.backlog_size, backlog_size_);
  if (is_bulk) backlog_size_ -= request.size;
  const double seconds =
      std::chrono::duration<double>(now - request.start_time).count();
  if (!has_succeeded || seconds == 0) return;
  if (!is_bulk) {
    record_latency(seconds);
    return;
  }
  // A mount that only streams has no other samples of the latency.
  if (request.backlog_size == request.size) record_latency(seconds / 2);
  const double transfer_seconds =
      std::max(seconds - latency_seconds_, seconds / 4);
  update_median(
      rate_,
      std::min(static_cast<double>(backlog_size) / transfer_seconds, kMaxRate));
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
      get_rate());
  return cost < kBulkSize || is_congested() ? 0 : std::min(cost, kMaxMissCost);
}

double LatencyEstimator::get_rate() const {
  return rate_ == 0 ? kMaxRate : rate_;
}

void LatencyEstimator::record_latency(double seconds) {
  update_median(latency_seconds_, seconds);
  base_latency_seconds_ =
      base_latency_seconds_ == 0
          ? seconds
          : std::min(seconds, base_latency_seconds_ * kBaseGrowthFactor);
}

}  // namespace arenafs
