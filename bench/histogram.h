#pragma once

#include <chrono>
#include <cstdint>
#include <map>

namespace arenafs::bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// A latency distribution whose quantiles are at most 1% too high.
class Histogram {
 public:
  void add_sample(Seconds latency);
  void add_samples(const Histogram& other);

  uint64_t get_sample_count() const { return sample_count_; }
  // Returns the nearest-rank quantile, or 0 if there is no sample. The
  // `fraction` 1 gives the exact maximum.
  Seconds get_quantile(double fraction) const;

 private:
  std::map<int, uint64_t> bucket_counts_;
  uint64_t sample_count_ = 0;
  Seconds maximum_{};
};

}  // namespace arenafs::bench
