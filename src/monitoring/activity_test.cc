#include "monitoring/activity.h"

#include <gtest/gtest.h>

namespace arenafs {
namespace {

TEST(LatencyHistogramTest, UpperBoundsAreInclusive) {
  LatencyHistogram histogram;
  for (const Duration duration :
       std::initializer_list<Duration>{-1s, 25us, 25us + 1ns, 50us, 52s, 24h}) {
    histogram.record_duration(duration);
  }
  LatencyHistogram::Counts expected_counts{2, 2};
  expected_counts[21] = expected_counts[22] = 1;
  EXPECT_EQ(histogram.get_counts(), expected_counts);
}

TEST(ActivityTest, ReportCoversTheLatestCompleteInterval) {
  const TimePoint start_time(1h);
  ActivityMeter meter(start_time - 1s);
  const auto read_rates = [&](Duration offset) {
    proto::MemberActivity activity;
    EXPECT_TRUE(
        activity.ParseFromString(meter.get_report(start_time + offset)));
    ActivityRates rates;
    rates.add_activity(activity);
    return rates;
  };
  read_rates(0s);
  process_metrics.block_written_bytes.add_amount(1000);
  for (int index = 0; index < 100; ++index) {
    process_metrics.queries.record_duration(index < 98 ? 90us : 3ms);
  }
  EXPECT_EQ(read_rates(100ms).written_bytes, 0);

  for (const Duration offset : {2000ms, 2100ms}) {
    const ActivityRates rates = read_rates(offset);
    EXPECT_EQ(rates.written_bytes, 500);
    EXPECT_EQ(rates.query_count, 50);
    EXPECT_NEAR(*estimate_quantile(rates.metadata_latencies, 0.5), 75e-6, 1e-6);
    EXPECT_NEAR(*estimate_quantile(rates.metadata_latencies, 0.99), 2.4e-3,
                1e-6);
    EXPECT_EQ(estimate_quantile(rates.data_latencies, 0.5), std::nullopt);
  }
  EXPECT_EQ(read_rates(4s).written_bytes, 0);
}

TEST(ActivityTest, ExcessBucketsOfAReportAreIgnored) {
  proto::MemberActivity activity;
  activity.set_interval_ns(1'000'000'000);
  activity.mutable_data_latencies()->Resize(500, 1);
  ActivityRates rates;
  rates.add_activity(activity);
  EXPECT_EQ(rates.data_latencies.back(), 1);
}

}  // namespace
}  // namespace arenafs
