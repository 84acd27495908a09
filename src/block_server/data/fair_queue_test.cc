#include <gtest/gtest.h>

#include "block_server/data/concurrency_limit.h"
#include "simulation/simulation.h"

namespace arenafs::block {
namespace {

class FairQueueTest : public testing::Test {
 protected:
  Task<void> run_request(DiskRequest request) {
    const auto permit = co_await limit_.acquire(request);
    co_await scheduler_.sleep_for(10ms);
    ++counts_[request.member_name];
  }
  void start_requests(TrafficClass traffic_class, std::string_view name,
                      int count, uint64_t size = kMiB) {
    for (int i = 0; i < count; ++i)
      scheduler_.spawn(run_request({traffic_class, size, name}));
  }
  void TearDown() override { simulation_.advance_clock(10s); }

  Simulation simulation_;
  Scheduler& scheduler_ = simulation_.start_process("server");
  ConcurrencyLimit limit_{scheduler_, 1};
  std::map<std::string_view, int> counts_;
};

TEST_F(FairQueueTest, ClassesShareByWeight) {
  start_requests(TrafficClass::kScrub, "scrubber", 100);
  start_requests(TrafficClass::kWrite, "writer", 100);
  start_requests(TrafficClass::kRead, "reader", 100);
  simulation_.advance_clock(705ms);
  EXPECT_NEAR(counts_["reader"], 40, 2);
  EXPECT_NEAR(counts_["writer"], 20, 2);
  EXPECT_NEAR(counts_["scrubber"], 10, 2);
}

TEST_F(FairQueueTest, LateMemberGetsEqualBytes) {
  start_requests(TrafficClass::kWrite, "early", 300);
  simulation_.advance_clock(1s);
  counts_.clear();
  start_requests(TrafficClass::kWrite, "late", 100, kMiB / 2);
  simulation_.advance_clock(600ms);
  EXPECT_NEAR(counts_["early"], 20, 2);
  EXPECT_NEAR(counts_["late"], 40, 2);
}

}  // namespace
}  // namespace arenafs::block
