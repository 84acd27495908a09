#include "block_server/data/link_meter.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace arenafs::block {
namespace {

class LinkMeterTest : public testing::Test {
 protected:
  // Every 10 ms, delivers `size` bytes and delays one of `delayed_count`
  // mounts.
  proto::LinkLoad run_load(Duration duration, uint64_t size,
                           int delayed_count) {
    for (int index = 0; index < duration / 10ms; ++index) {
      delivered_size_ += size;
      meter_.record_request("mount");
      if (delayed_count > 0)
        meter_.record_delay(std::to_string(index % delayed_count));
      simulation_.advance_clock(10ms);
    }
    return meter_.describe_load();
  }

  Simulation simulation_;
  uint64_t delivered_size_ = 0;
  LinkMeter meter_{simulation_.start_process("server"),
                   [this] { return delivered_size_; }};
};

TEST_F(LinkMeterTest, SlowdownShowsWithinOneAndAHalfSeconds) {
  run_load(10s, kMiB, 0);
  run_load(300ms, kMiB / 10, 0);
  const proto::LinkLoad load = run_load(1200ms, kMiB / 10, 20);
  EXPECT_EQ(load.delayed_mount_count(), 20);
  EXPECT_LT(4 * load.current_rate(), load.peak_rate());
}

TEST_F(LinkMeterTest, QueueThatDrainsAfterASaturationIsNoSlowdown) {
  run_load(10s, kMiB, 20);
  const proto::LinkLoad load = run_load(1500ms, 0, 20);
  EXPECT_GE(load.current_rate(), load.peak_rate());
}

TEST_F(LinkMeterTest, ReportsThatArriveTogetherAreNoDelay) {
  EXPECT_EQ(run_load(50ms, 0, 5).delayed_mount_count(), 0);
}

}  // namespace
}  // namespace arenafs::block
