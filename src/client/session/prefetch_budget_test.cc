#include "client/session/prefetch_budget.h"

#include <gtest/gtest.h>

namespace arenafs {
namespace {

TEST(PrefetchBudgetTest, UnusedResultsCostOneTokenPerMissAfterTheCapacity) {
  constexpr int64_t kMissCount = 10000;
  PrefetchBudget budget;
  int64_t total_cost = 0;
  for (int index = 0; index < kMissCount; ++index) {
    total_cost += budget.reserve_tokens();
  }
  EXPECT_GT(total_cost, kMissCount * PrefetchBudget::kTokensPerMiss);
  EXPECT_LE(total_cost, PrefetchBudget::kCapacity +
                            kMissCount * PrefetchBudget::kTokensPerMiss);
}

TEST(PrefetchBudgetTest, UsesSustainPrefetchAndRecallsStopIt) {
  PrefetchBudget budget;
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(budget.reserve_tokens(), uint32_t{kMaxPrefetchBudget});
    for (int count = 0; count < 32; ++count) budget.record_first_use();
  }
  for (int count = 0; count < 256; ++count) budget.record_unused_recall();
  EXPECT_EQ(budget.reserve_tokens(), 0U);
}

}  // namespace
}  // namespace arenafs
