#include "client/array/write_scheduler.h"

#include <gmock/gmock.h>

#include "simulation/simulation.h"

namespace arenafs {
namespace {

class WriteSchedulerTest : public testing::Test {
 protected:
  Task<void> run_writes(std::string server_name, LunId lun_id,
                        Duration latency) {
    while (!is_stopping_) {
      WriteScheduler::Slot slot =
          co_await writes_.acquire_slot(server_name, lun_id, kMiB);
      co_await scheduler_.sleep_for(latency);
      slot.record_success(/*has_flushed_others=*/false);
    }
  }
  void start_writer(const std::string& server_name, uint32_t lun_id,
                    Duration latency) {
    scheduler_.spawn(run_writes(server_name, LunId{lun_id}, latency));
  }
  void TearDown() override {
    is_stopping_ = true;
    simulation_.advance_clock(10s);
  }

  Simulation simulation_;
  Scheduler& scheduler_ = simulation_.start_process("mount");
  std::vector<Duration> periods_;
  WriteScheduler writes_{scheduler_,
                         [this](const std::string& name, Duration period) {
                           EXPECT_THAT(name, testing::StartsWith("slow"));
                           periods_.push_back(period);
                         },
                         [this](const std::string&) { ++stuck_count_; }};
  int stuck_count_ = 0;
  bool is_stopping_ = false;
};

TEST_F(WriteSchedulerTest, AvoidancePeriodDoubles) {
  start_writer("fast", 0, 20ms);
  start_writer("slow", 1, 1s);
  simulation_.advance_clock(60s);
  EXPECT_THAT(periods_, testing::ElementsAre(15s, 30s, 60s));
}

TEST_F(WriteSchedulerTest, WritesThatEndSoonAreNotRepeated) {
  start_writer("fast", 0, 20ms);
  start_writer("slow", 1, 700ms);
  simulation_.advance_clock(10s);
  EXPECT_THAT(periods_, testing::ElementsAre(15s));
  EXPECT_EQ(stuck_count_, 0);
}

TEST_F(WriteSchedulerTest, StuckWriteIsReportedAfterTwoSeconds) {
  start_writer("fast", 0, 20ms);
  start_writer("slow", 1, 9s);
  simulation_.advance_clock(2100ms);
  EXPECT_EQ(stuck_count_, 1);
}

TEST_F(WriteSchedulerTest, SlowMajorityIsAvoidedAndItsStuckWritesAreReported) {
  start_writer("fast", 0, 300ms);
  for (uint32_t index = 1; index < 16; ++index)
    start_writer("slow" + std::to_string(index), index, 4s);
  simulation_.advance_clock(3900ms);
  EXPECT_EQ(periods_.size(), 15);
  EXPECT_GE(stuck_count_, 15);
}

TEST_F(WriteSchedulerTest, QueueOnOwnLinkMakesNoServerSlow) {
  // Each of these has one early sample, from before the queue.
  const auto write_once = [](WriteScheduler& writes, Scheduler& scheduler,
                             uint32_t index) -> Task<void> {
    WriteScheduler::Slot slot = co_await writes.acquire_slot(
        "idle" + std::to_string(index), LunId{index}, kMiB);
    co_await scheduler.sleep_for(10ms);
    slot.record_success(/*has_flushed_others=*/false);
  };
  for (uint32_t index = 0; index < 40; ++index)
    scheduler_.spawn(write_once(writes_, scheduler_, index));
  simulation_.advance_clock(100ms);
  for (uint32_t index = 40; index < 48; ++index)
    start_writer("busy" + std::to_string(index), index, 400ms);
  simulation_.advance_clock(10s);
  EXPECT_THAT(periods_, testing::IsEmpty());
}

TEST_F(WriteSchedulerTest, ServerAtHalfTheRateIsNotSlow) {
  start_writer("fast", 0, 500ms);
  start_writer("slow", 1, 1s);
  simulation_.advance_clock(60s);
  EXPECT_THAT(periods_, testing::IsEmpty());
}

TEST_F(WriteSchedulerTest, EstimateFollowsRateOfEachServer) {
  const auto estimate_ms = [this](std::string_view server_name) {
    return static_cast<double>(
        writes_.estimate_duration(server_name, 10 * kMiB) / 1ms);
  };
  start_writer("fast", 0, 20ms);
  start_writer("slow", 1, 60ms);
  simulation_.advance_clock(3s);
  EXPECT_NEAR(estimate_ms("fast"), 200, 20);
  EXPECT_NEAR(estimate_ms("slow"), 600, 60);
  EXPECT_NEAR(estimate_ms("unknown"), 200, 20);
  is_stopping_ = true;
  simulation_.advance_clock(8s);
  EXPECT_NEAR(estimate_ms("slow"), 230, 30);
}

TEST_F(WriteSchedulerTest, AcceptedServerIsNotReported) {
  writes_.accept_slow_servers();
  start_writer("fast", 0, 20ms);
  start_writer("slow", 1, 1s);
  simulation_.advance_clock(60s);
  EXPECT_THAT(periods_, testing::IsEmpty());
}

TEST_F(WriteSchedulerTest, FastLunOfSlowServerIsRecognized) {
  start_writer("slow", 0, 20ms);
  start_writer("slow", 1, 700ms);
  simulation_.advance_clock(5s);
  EXPECT_TRUE(writes_.is_lun_fast("slow", LunId{0}));
  EXPECT_FALSE(writes_.is_lun_fast("slow", LunId{1}));
  EXPECT_FALSE(writes_.is_lun_fast("slow", LunId{2}));
}

}  // namespace
}  // namespace arenafs
