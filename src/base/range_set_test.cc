#include "base/range_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>
#include <vector>

namespace arenafs {
namespace {

TEST(RangeSetTest, MatchesBitmapModel) {
  std::mt19937_64 random(1);
  RangeSet set;
  std::vector<int> model(300);
  for (int step = 0; step < 20000; ++step) {
    const uint64_t start = random() % 256;
    const uint64_t length = 1 + random() % 40;
    const std::span<int> range = std::span(model).subspan(start, length);
    ASSERT_EQ(set.contains(start, length), std::ranges::count(range, 0) == 0);
    const bool is_insertion = random() % 2 == 0;
    is_insertion ? set.insert(start, length) : set.erase(start, length);
    std::ranges::fill(range, is_insertion ? 1 : 0);
    ASSERT_EQ(set.get_total_length(), std::ranges::count(model, 1));
  }
}

}  // namespace
}  // namespace arenafs
