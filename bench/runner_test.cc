#include "bench/runner.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace arenafs::bench {
namespace {

void abort_on_timeout(const Runner&) { std::abort(); }

TEST(RunnerTest, OpenLoopLatencyIncludesQueueing) {
  const Options options{.mount_points = {"a"}, .duration_seconds = 0.01};
  Runner runner(options, abort_on_timeout);
  const auto sleep_briefly = [](const OperationContext&) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    return Outcome::kCompleted;
  };
  runner.run_groups({{.phase_name = "frames",
                      .operations_per_second = 1000,
                      .run_operation = sleep_briefly}});

  Totals totals;
  const PhaseMeasurements phase = runner.get_measurements().at(0);
  for (const auto& entry : phase.mounts.at(0).timeline) {
    totals.add_totals(entry.second);
  }
  // The last operation is scheduled at 9 ms and ends after 100 ms or later.
  EXPECT_EQ(totals.latencies.get_sample_count(), 10u);
  EXPECT_GE(totals.latencies.get_quantile(1), Seconds(0.09));
}

TEST(RunnerTest, SetupRunsEachTaskOnceAndReportsFailure) {
  const Options options{.mount_points = {"a", "b", "c"}};
  Runner runner(options, abort_on_timeout);
  std::vector<std::atomic<int>> call_counts(100);
  EXPECT_TRUE(runner.run_setup(
      call_counts.size(),
      [&](Client&, uint64_t index) { ++call_counts.at(index); }));
  for (const std::atomic<int>& count : call_counts) EXPECT_EQ(count, 1);

  EXPECT_FALSE(runner.run_setup(
      2, [](Client&, uint64_t) { throw OperationError("mkdir", 0, EIO); }));
}

TEST(ClientTest, ReaderIsAnotherMountThatIsNotExcluded) {
  const Options options{.mount_points = {"a", "b", "c", "d"},
                        .excluded_reader_indexes = {3}};
  std::seed_seq seed{1};
  Client client(options, /*mount_index=*/1, seed);
  std::set<size_t> reader_indexes;
  for (int count = 0; count < 100; ++count) {
    reader_indexes.insert(client.draw_reader_index());
  }
  EXPECT_EQ(reader_indexes, (std::set<size_t>{0, 2}));
}

}  // namespace
}  // namespace arenafs::bench
