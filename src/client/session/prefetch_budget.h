#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/limits.h"

namespace arenafs {

// A token bucket that limits a member's speculative results to those that pay
// for themselves. The unit is that of proto::QueryResult.prefetch_cost.
class PrefetchBudget {
 public:
  static constexpr int64_t kCapacity = int64_t{8} * kMaxPrefetchBudget;
  // Lets prefetch resume after a workload that has not used it.
  static constexpr int64_t kTokensPerMiss = 1;
  // A first use saves a query, and a recall costs about as much.
  static constexpr int64_t kTokensPerQuery = 8;

  // Returns the budget of one query, which can be zero.
  uint32_t reserve_tokens() {
    add_tokens(kTokensPerMiss);
    const int64_t budget = std::min<int64_t>(
        token_count_ / kMinConcurrentQueryCount, kMaxPrefetchBudget);
    if (budget < kMinBudget) return 0;
    token_count_ -= budget;
    return static_cast<uint32_t>(budget);
  }
  // Follows the reply to that query.
  void return_tokens(uint32_t budget, uint32_t cost) {
    add_tokens(budget - std::min(budget, cost));
  }
  void record_first_use() { add_tokens(kTokensPerQuery); }
  void record_unused_recall() { add_tokens(-kTokensPerQuery); }

 private:
  static constexpr int64_t kMinConcurrentQueryCount = 4;
  static constexpr int64_t kMinBudget = 32;

  void add_tokens(int64_t count) {
    token_count_ = std::clamp(token_count_ + count, -kCapacity, kCapacity);
  }

  int64_t token_count_ = kCapacity;
};

}  // namespace arenafs
