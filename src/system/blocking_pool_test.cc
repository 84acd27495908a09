#include "system/blocking_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

namespace arenafs {
namespace {

TEST(BlockingPoolTest, BlockedFunctionsDoNotDelayEachOther) {
  constexpr int kFunctionCount = 8;
  BlockingPool pool;
  // The second round restarts the threads.
  for (int round = 0; round < 2; ++round) {
    std::latch started(kFunctionCount);
    std::atomic<int> completed_count = 0;
    for (int index = 0; index < kFunctionCount; ++index) {
      ASSERT_TRUE(pool.try_run(
          [&] {
            started.arrive_and_wait();
            ++completed_count;
          },
          /*spin_duration=*/round * 1ms));
    }
    pool.join_threads();
    EXPECT_EQ(completed_count, kFunctionCount);
  }
}

}  // namespace
}  // namespace arenafs
