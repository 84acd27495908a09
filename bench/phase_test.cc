#include "bench/phase.h"

#include <gtest/gtest.h>

namespace arenafs::bench {
namespace {

Clock::time_point make_time(int seconds) {
  return Clock::time_point(std::chrono::seconds(seconds));
}

TEST(HistogramTest, QuantilesOfMergedHistogramsAreWithinOnePercent) {
  Histogram histograms[2];
  for (int value = 1; value <= 1000; ++value) {
    histograms[value % 2].add_sample(Seconds(value));
  }
  histograms[0].add_samples(histograms[1]);
  EXPECT_EQ(histograms[0].get_sample_count(), 1000u);
  for (const double fraction : {0.5, 0.99, 0.999}) {
    const double quantile = histograms[0].get_quantile(fraction).count();
    EXPECT_GE(quantile, 1000 * fraction);
    EXPECT_LE(quantile, 1010 * fraction);
  }
  EXPECT_EQ(histograms[0].get_quantile(1), Seconds(1000));
  EXPECT_EQ(Histogram().get_quantile(0.5), Seconds(0));
}

TEST(PhaseTest, StallIsTrackedPerMountAndErrorsAreNoProgress) {
  Phase phase("frames", make_time(0));
  phase.start_activity(0, make_time(0));
  phase.start_activity(1, make_time(0));
  phase.record_completion(1, make_time(0), make_time(1), {});
  phase.record_completion(0, make_time(0), make_time(4), {});
  phase.record_error(OperationError("write", 1, EIO), make_time(5));
  phase.record_completion(0, make_time(4), make_time(8), {});
  phase.end_activity(0, make_time(10));
  phase.end_activity(1, make_time(10));

  const PhaseMeasurements measurements = phase.get_measurements();
  EXPECT_EQ(measurements.longest_stall, Seconds(4));
  EXPECT_EQ(measurements.mounts.at(1).longest_stall, Seconds(9));
  EXPECT_EQ(measurements.mounts.at(1).timeline.at(5).error_count, 1u);
}

TEST(PhaseTest, TimeBetweenActivitiesIsExcluded) {
  Phase phase("write", make_time(0));
  for (const int start : {0, 100}) {
    phase.start_activity(0, make_time(start));
    phase.end_activity(0, make_time(start + 2));
  }
  EXPECT_EQ(phase.get_measurements().active_time, Seconds(4));
  EXPECT_EQ(phase.get_measurements().longest_stall, Seconds(2));
}

}  // namespace
}  // namespace arenafs::bench
