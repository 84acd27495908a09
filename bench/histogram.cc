#include "bench/histogram.h"

#include <algorithm>
#include <cmath>

namespace arenafs::bench {
namespace {

// Bucket `index` has the upper bound pow(kBucketRatio, index) seconds.
constexpr double kBucketRatio = 1.01;
constexpr double kMinSeconds = 1e-9;

}  // namespace

void Histogram::add_sample(Seconds latency) {
  const double index =
      std::log(std::max(latency.count(), kMinSeconds)) / std::log(kBucketRatio);
  ++bucket_counts_[static_cast<int>(std::ceil(index))];
  ++sample_count_;
  maximum_ = std::max(maximum_, latency);
}

void Histogram::add_samples(const Histogram& other) {
  for (const auto& [index, count] : other.bucket_counts_) {
    bucket_counts_[index] += count;
  }
  sample_count_ += other.sample_count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Seconds Histogram::get_quantile(double fraction) const {
  const double rank = fraction * static_cast<double>(sample_count_);
  uint64_t cumulative_count = 0;
  for (const auto& [index, count] : bucket_counts_) {
    cumulative_count += count;
    if (static_cast<double>(cumulative_count) >= rank) {
      return std::min(maximum_, Seconds(std::pow(kBucketRatio, index)));
    }
  }
  return maximum_;
}

}  // namespace arenafs::bench
