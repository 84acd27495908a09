#include "block_server/data/concurrency_limit.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace arenafs::block {
namespace {

class ConcurrencyLimitTest : public testing::Test {
 protected:
  static constexpr int kMaxCount = 8;

  // Completes `call_count` calls that began at `start_time`.
  void record_calls(int call_count, TimePoint start_time) {
    for (int i = 0; i < call_count; ++i) limit_.record_call(start_time);
  }

  void lower_limit_to_one() {
    const TimePoint start_time = scheduler_.get_time();
    simulation_.advance_clock(500ms);
    record_calls(3, start_time);
  }

  // Returns how many of kMaxCount requests obtain a permit without a release.
  size_t count_permits() {
    for (int i = 0; i < kMaxCount; ++i) scheduler_.spawn(hold_permit());
    simulation_.advance_clock(1ms);
    return permit_count_;
  }

  Task<void> hold_permit() {
    const DiskRequest request;
    const auto permit = co_await limit_.acquire(request);
    ++permit_count_;
    co_await scheduler_.sleep_for(10ms);
  }

  void TearDown() override { simulation_.advance_clock(1s); }

  Simulation simulation_;
  Scheduler& scheduler_ = simulation_.start_process("server");
  ConcurrencyLimit limit_{scheduler_, kMaxCount};
  size_t permit_count_ = 0;
};

TEST_F(ConcurrencyLimitTest, EachSlowCallHalvesLimit) {
  lower_limit_to_one();
  EXPECT_EQ(count_permits(), 1);
}

TEST_F(ConcurrencyLimitTest, SlowCallsKeepLimitIfLaterCallWasFast) {
  const TimePoint start_time = scheduler_.get_time();
  simulation_.advance_clock(500ms);
  record_calls(1, scheduler_.get_time());
  record_calls(3, start_time);
  EXPECT_EQ(count_permits(), kMaxCount);
}

TEST_F(ConcurrencyLimitTest, EarlierFastCallDoesNotKeepLimit) {
  record_calls(1, scheduler_.get_time());
  lower_limit_to_one();
  EXPECT_EQ(count_permits(), 1);
}

TEST_F(ConcurrencyLimitTest, FastCallDoublesLimit) {
  lower_limit_to_one();
  record_calls(1, scheduler_.get_time());
  EXPECT_EQ(count_permits(), 2);
}

TEST_F(ConcurrencyLimitTest, IntervalsDuringSlowCallRaiseLimit) {
  lower_limit_to_one();
  const TimePoint start_time = scheduler_.get_time();
  simulation_.advance_clock(3s);
  record_calls(1, start_time);
  EXPECT_EQ(count_permits(), kMaxCount / 2);
}

TEST_F(ConcurrencyLimitTest, SlowProbeLowersLimitUntilNextProbe) {
  limit_.record_probe(1600ms, /*is_idle=*/false);
  simulation_.advance_clock(5s);
  record_calls(3, scheduler_.get_time());
  EXPECT_EQ(count_permits(), kMaxCount / 4);
}

TEST_F(ConcurrencyLimitTest, FastProbeDoublesLimit) {
  for (const Duration latency : {10000ms, 300ms, 1ms, 1ms}) {
    limit_.record_probe(latency, /*is_idle=*/false);
  }
  EXPECT_EQ(count_permits(), 4);
}

TEST_F(ConcurrencyLimitTest, ConstantLatencyKeepsLimit) {
  for (const bool is_idle : {true, true, false, false, false}) {
    limit_.record_probe(800ms, is_idle);
  }
  EXPECT_EQ(count_permits(), kMaxCount);
}

TEST_F(ConcurrencyLimitTest, IdleStallDoesNotHideLaterQueue) {
  limit_.record_probe(10s, /*is_idle=*/true);
  limit_.record_probe(4s, /*is_idle=*/false);
  EXPECT_EQ(count_permits(), 1);
}

}  // namespace
}  // namespace arenafs::block
