#include "monitoring/activity.h"

#include "base/counter.h"
#include "base/version.h"
#include "monitoring/caller_meter.h"
#include "monitoring/metric_set.h"

namespace arenafs {
namespace {

using CountList = google::protobuf::RepeatedField<uint64_t>;

void add_counts(const LatencyHistogram& histogram, CountList& sums) {
  const LatencyHistogram::Counts counts = histogram.get_counts();
  sums.Resize(counts.size(), 0);
  for (size_t index = 0; index < counts.size(); ++index)
    sums[index] += counts[index];
}

void subtract_counts(const CountList& earlier_counts, CountList& counts) {
  for (int index = 0; index < earlier_counts.size(); ++index) {
    counts[index] -= earlier_counts[index];
  }
  while (!counts.empty() && *counts.rbegin() == 0) counts.RemoveLast();
}

proto::MemberActivity read_totals() {
  const ProcessMetrics& recorded = process_metrics;
  proto::MemberActivity totals;
  totals.set_read_bytes(recorded.block_read_bytes.get_value() +
                        recorded.block_scrubbed_bytes.get_value());
  totals.set_written_bytes(recorded.block_written_bytes.get_value());
  totals.set_operation_count(sum_counts(recorded.fuse_requests.get_counts()));
  totals.set_cache_hit_count(get_counter("client.cache_hit"));
  totals.set_query_count(sum_counts(recorded.queries.get_counts()));
  totals.set_mutation_count(sum_counts(recorded.mutations.get_counts()));
  add_counts(recorded.queries, *totals.mutable_metadata_latencies());
  add_counts(recorded.mutations, *totals.mutable_metadata_latencies());
  add_counts(recorded.block_reads, *totals.mutable_data_latencies());
  add_counts(recorded.block_writes, *totals.mutable_data_latencies());
  return totals;
}

// `counts` comes from the network, and can have any length.
void add_rates(const CountList& counts, double seconds,
               ActivityRates::Latencies& rates) {
  for (size_t index = 0; index < std::min<size_t>(counts.size(), rates.size());
       ++index) {
    rates[index] += counts[index] / seconds;
  }
}

}  // namespace

const std::string& ActivityMeter::get_report(TimePoint now) {
  if (!report_.empty() && now - start_time_ < kMinInterval) return report_;
  const proto::MemberActivity start =
      std::exchange(start_totals_, read_totals());
  proto::MemberActivity activity = start_totals_;
  activity.set_metrics_address(process_metrics.address);
  activity.set_version(get_program_version());
  activity.set_interval_ns((now - std::exchange(start_time_, now)).count());
  activity.set_total_read_bytes(activity.read_bytes());
  activity.set_total_written_bytes(activity.written_bytes());
  activity.set_read_bytes(activity.read_bytes() - start.read_bytes());
  activity.set_written_bytes(activity.written_bytes() - start.written_bytes());
  activity.set_operation_count(activity.operation_count() -
                               start.operation_count());
  activity.set_cache_hit_count(activity.cache_hit_count() -
                               start.cache_hit_count());
  activity.set_query_count(activity.query_count() - start.query_count());
  activity.set_mutation_count(activity.mutation_count() -
                              start.mutation_count());
  subtract_counts(start.metadata_latencies(),
                  *activity.mutable_metadata_latencies());
  subtract_counts(start.data_latencies(), *activity.mutable_data_latencies());
  caller_meter.take_report(activity);
  report_ = activity.SerializeAsString();
  return report_;
}

void ActivityRates::add_activity(const proto::MemberActivity& activity) {
  if (activity.interval_ns() == 0) return;
  const double seconds = static_cast<double>(activity.interval_ns()) / 1e9;
  read_bytes += activity.read_bytes() / seconds;
  written_bytes += activity.written_bytes() / seconds;
  operation_count += activity.operation_count() / seconds;
  cache_hit_count += activity.cache_hit_count() / seconds;
  query_count += activity.query_count() / seconds;
  mutation_count += activity.mutation_count() / seconds;
  add_rates(activity.metadata_latencies(), seconds, metadata_latencies);
  add_rates(activity.data_latencies(), seconds, data_latencies);
}

std::optional<double> estimate_quantile(
    const ActivityRates::Latencies& latencies, double fraction) {
  double rank =
      fraction * std::accumulate(latencies.begin(), latencies.end(), 0.0);
  if (rank == 0) return std::nullopt;
  double lower_bound = 0;
  for (size_t index = 0; index + 1 < latencies.size(); ++index) {
    const double upper_bound =
        to_seconds(LatencyHistogram::get_upper_bound(index));
    if (rank <= latencies[index]) {
      return lower_bound +
             (upper_bound - lower_bound) * rank / latencies[index];
    }
    rank -= latencies[index];
    lower_bound = upper_bound;
  }
  return lower_bound;
}

}  // namespace arenafs
