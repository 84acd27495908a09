#include "client/array/transfer_window.h"

#include <algorithm>
#include <cmath>

#include "base/counter.h"

namespace arenafs {
namespace {

// Above the delay of a device's queue, so that the excess waits in the block
// server, which serves the mounts equally.
constexpr Duration kMaxLatency = 750ms;
// Below it, the limit doubles in each round trip. Above it, the limit grows by
// a constant and shrinks by a factor, so that the mounts on one link converge
// to equal limits.
constexpr Duration kFastGrowthLatency = 250ms;
constexpr uint64_t kGrowthPerRoundTrip = 512 * kKiB;
constexpr Duration kLatencyAfterDecrease = 500ms;
constexpr uint64_t kMinLimit = kMiB;
constexpr int kAverageLength = 4;
constexpr double kDecaySeconds = 2;
constexpr Duration kSampleLifetime = 10s;

double compute_rate(double size, Duration latency) {
  return size / std::chrono::duration<double>(std::max<Duration>(latency, 1us))
                    .count();
}

}  // namespace

TransferWindow::Position TransferWindow::start_transfer(uint64_t size) {
  update_busy_time();
  used_size_ += size;
  return transfers_.insert(
      transfers_.end(), {size, used_size_, scheduler_.get_time(), ended_size_});
}

void TransferWindow::end_transfer(Position position, Outcome outcome) {
  update_busy_time();
  const Transfer transfer = *position;
  transfers_.erase(position);
  const bool is_limiting = 2 * used_size_ >= limit_;
  used_size_ -= transfer.size;
  ended_size_ += transfer.size;
  if (outcome != Outcome::kFailed)
    completed_size_ += static_cast<double>(transfer.size);
  if (outcome != Outcome::kTransferred) return;
  const TimePoint now = scheduler_.get_time();
  const Duration latency = now - transfer.start_time;
  if (latency > kMaxLatency) {
    COUNT_EVENT("client.window_lowered");
    const auto sustainable_size = static_cast<uint64_t>(
        static_cast<double>(transfer.backlog_size) *
        (std::chrono::duration<double>(kLatencyAfterDecrease) / latency));
    limit_ =
        std::min(limit_, std::max({sustainable_size, limit_ / 2, kMinLimit}));
  } else if (is_limiting) {
    limit_ += latency < kFastGrowthLatency
                  ? transfer.size
                  : transfer.size * kGrowthPerRoundTrip / limit_;
  }
  const int length = has_samples() ? kAverageLength : 1;
  average_backlog_size_ +=
      (static_cast<double>(transfer.backlog_size) - average_backlog_size_) /
      length;
  average_latency_ += (latency - average_latency_) / length;
  sample_time_ = now;
}

bool TransferWindow::has_samples() const {
  return sample_time_ + kSampleLifetime > scheduler_.get_time();
}

void TransferWindow::update_busy_time() {
  const TimePoint now = scheduler_.get_time();
  if (!transfers_.empty()) {
    const double factor =
        std::exp(-std::chrono::duration<double>(now - update_time_).count() /
                 kDecaySeconds);
    busy_seconds_ = busy_seconds_ * factor + (1 - factor) * kDecaySeconds;
    completed_size_ *= factor;
  } else if (update_time_ + kSampleLifetime <= now) {
    busy_seconds_ = completed_size_ = 0;
  }
  update_time_ = now;
}

std::optional<double> TransferWindow::estimate_rate(bool is_optimistic) {
  if (!transfers_.empty()) update_busy_time();
  if (busy_seconds_ == 0 ||
      update_time_ + kSampleLifetime <= scheduler_.get_time())
    return std::nullopt;
  const double rate =
      (completed_size_ + (is_optimistic ? kMiB : 0)) / busy_seconds_;
  return std::min(rate, estimate_rate_from_latency().value_or(rate));
}

std::optional<double> TransferWindow::estimate_rate_from_latency() const {
  std::optional<double> rate;
  if (has_samples())
    rate = compute_rate(average_backlog_size_, average_latency_);
  const auto oldest = std::ranges::find_if(
      transfers_, [](const Transfer& transfer) { return transfer.size > 0; });
  if (oldest == transfers_.end()) return rate;
  // Since its start, the path has carried less than what was in flight.
  const Duration age = scheduler_.get_time() - oldest->start_time;
  if (age <= (rate ? average_latency_ : kMaxLatency)) return rate;
  const double bound = compute_rate(
      static_cast<double>(used_size_ + ended_size_ - oldest->ended_size), age);
  return std::min(rate.value_or(bound), bound);
}

Duration TransferWindow::estimate_latency() const {
  const Duration latency = has_samples() ? average_latency_ : Duration();
  if (transfers_.empty()) return latency;
  return std::max(latency,
                  scheduler_.get_time() - transfers_.front().start_time);
}

}  // namespace arenafs
