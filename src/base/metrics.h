// The amounts and latencies that hot paths record for monitoring. Behaviour
// must never depend on them: in a simulation, all roles share them.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <numeric>
#include <string>

#include "base/units.h"

namespace arenafs {

class MetricCounter {
 public:
  void add_amount(uint64_t amount) {
    value_.fetch_add(amount, std::memory_order_relaxed);
  }
  uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

template <size_t Size>
std::array<uint64_t, Size> read_counters(
    const std::array<MetricCounter, Size>& counters) {
  std::array<uint64_t, Size> counts{};
  std::transform(counters.begin(), counters.end(), counts.begin(),
                 [](const auto& counter) { return counter.get_value(); });
  return counts;
}

template <size_t Size>
uint64_t sum_counts(const std::array<uint64_t, Size>& counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

// Counts by a small enumerator. Larger ones share index 0.
class KindCounters {
 public:
  static constexpr uint32_t kKindCount = 128;
  using Counts = std::array<uint64_t, kKindCount>;

  void count_kind(uint32_t kind) {
    counters_[kind < kKindCount ? kind : 0].add_amount(1);
  }
  Counts get_counts() const { return read_counters(counters_); }

 private:
  std::array<MetricCounter, kKindCount> counters_;
};

// The upper bounds of the buckets double from 25 us to 52 s. The last bucket
// has none.
class LatencyHistogram {
 public:
  static constexpr size_t kBucketCount = 23;
  using Counts = std::array<uint64_t, kBucketCount>;

  static constexpr Duration get_upper_bound(size_t bucket_index) {
    return kFirstBound * (int64_t{1} << bucket_index);
  }

  void record_duration(Duration duration, uint64_t count = 1) {
    const uint64_t nanoseconds = std::max<int64_t>(duration.count(), 1);
    const size_t index =
        std::bit_width((nanoseconds - 1) / kFirstBound.count());
    buckets_[std::min(index, kBucketCount - 1)].add_amount(count);
    total_nanoseconds_.add_amount(nanoseconds * count);
  }

  // The counts are not cumulative.
  Counts get_counts() const { return read_counters(buckets_); }
  Duration get_total_duration() const {
    return Duration(total_nanoseconds_.get_value());
  }

 private:
  static constexpr Duration kFirstBound = 25us;

  std::array<MetricCounter, kBucketCount> buckets_;
  MetricCounter total_nanoseconds_;
};

// The leader's durations. docs/monitoring.md defines each.
struct MutationStages {
  LatencyHistogram batch;
  LatencyHistogram majority;
  LatencyHistogram all_voters;
  LatencyHistogram raise;
  LatencyHistogram heartbeat;
  LatencyHistogram commit;
  LatencyHistogram recall;
  LatencyHistogram total;
};

// Reading the clock twice costs more than ten counters, so only operations that
// wait for the network or a disk are timed. See journal/monitoring.md.
struct ProcessMetrics {
  // Mounts. The kinds are FUSE opcodes.
  KindCounters fuse_requests;
  MetricCounter file_read_bytes;
  MetricCounter file_written_bytes;
  LatencyHistogram file_flushes;

  // Members.
  LatencyHistogram queries;
  LatencyHistogram mutations;

  // Members record what they send, and block servers what they serve.
  LatencyHistogram block_reads;
  LatencyHistogram block_writes;
  LatencyHistogram block_flushes;
  LatencyHistogram block_scrubs;
  MetricCounter block_read_bytes;
  MetricCounter block_written_bytes;
  MetricCounter block_scrubbed_bytes;

  // Metadata servers. The kinds are those of proto::MetadataRequest.
  KindCounters metadata_requests;
  LatencyHistogram log_syncs;
  MutationStages mutation_stages;

  // Where the process serves its metrics. Set before it serves any request.
  std::string address;
};

inline ProcessMetrics process_metrics;

}  // namespace arenafs
