// How a member measures its activity, and how an administrator reads it.
#pragma once

#include <optional>
#include <string>

#include "base/metrics.h"
#include "protocol/monitoring.pb.h"

namespace arenafs {

// Turns process_metrics into the value of Renew.activity.
class ActivityMeter {
 public:
  explicit ActivityMeter(TimePoint now) : start_time_(now) {}

  // Returns the latest complete interval. A call at least kMinInterval after
  // its end completes the next.
  const std::string& get_report(TimePoint now);

 private:
  static constexpr Duration kMinInterval = 900ms;

  TimePoint start_time_;
  // The totals of the process at `start_time_`.
  proto::MemberActivity start_totals_;
  std::string report_;
};

// The activity of one member or the sum of several, per second.
struct ActivityRates {
  void add_activity(const proto::MemberActivity& activity);

  double read_bytes = 0;
  double written_bytes = 0;
  double operation_count = 0;
  double cache_hit_count = 0;
  double query_count = 0;
  double mutation_count = 0;
  // By bucket of a LatencyHistogram.
  using Latencies = std::array<double, LatencyHistogram::kBucketCount>;
  Latencies metadata_latencies{};
  Latencies data_latencies{};
};

// Returns seconds, interpolated within a bucket, or nothing without requests.
std::optional<double> estimate_quantile(
    const ActivityRates::Latencies& latencies, double fraction);

}  // namespace arenafs
