#include "metadata_server/coherence/holder_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <thread>

namespace arenafs::metadata_server {
namespace {

TEST(HolderIndexTest, MatchesASetOfPairs) {
  constexpr uint64_t kKeyCount = 20000;
  std::minstd_rand random(1);
  HolderIndex index;
  std::map<Generation, std::set<uint64_t>> expected;
  for (int step = 0; step < 300000; ++step) {
    const uint64_t number = random() % kKeyCount;
    const metadata::CacheKey key{InodeId{number / 4},
                                 std::string(number % 4, 'a')};
    const Generation generation{1 + random() % 5};
    std::set<uint64_t>& numbers = expected[generation];
    ASSERT_EQ(index.has_holder(key, generation), numbers.contains(number));
    if (step % 10000 == 0) {
      index.remove_holder(generation);
      numbers.clear();
    } else if (step % 8 == 1) {
      index.remove_pair(key, generation);
      numbers.erase(number);
    } else if (step % 8 != 0) {
      numbers.insert(number);
      ASSERT_EQ(index.add_holder(key, generation), numbers.size());
    } else {
      HolderList expected_holders;
      size_t pair_count = 0;
      for (auto& [holder, held_numbers] : expected) {
        if (held_numbers.erase(number) > 0) expected_holders.push_back(holder);
        pair_count += held_numbers.size();
      }
      ASSERT_EQ(index.take_holders(key), expected_holders);
      ASSERT_EQ(index.get_pair_count(), pair_count);
    }
  }
}

TEST(HolderIndexTest, RemovedPairOfASharedKeyIsNotCountedAsStored) {
  HolderIndex index;
  index.add_holder(InodeId{7}, Generation{1});
  index.add_holder(InodeId{7}, Generation{2});
  index.remove_pair(InodeId{7}, Generation{1});
  EXPECT_EQ(index.get_stored_pair_count(), 1U);
}

TEST(HolderIndexTest, PairsOfRemovedMembersDoNotAccumulate) {
  constexpr uint64_t kKeyCount = 20000;
  constexpr Generation kMember{1};
  for (const bool repeats_keys : {false, true}) {
    HolderIndex index;
    for (uint64_t round = 0; round < 20; ++round) {
      index.remove_holder(kMember);
      for (uint64_t offset = 0; offset < kKeyCount; ++offset) {
        index.add_holder(
            InodeId{offset + (repeats_keys ? 0 : round * kKeyCount)}, kMember);
      }
    }
    EXPECT_LT(index.get_stored_pair_count(), 2 * kKeyCount);
  }
}

TEST(HolderIndexTest, ConcurrentThreadsLoseNoPair) {
  constexpr uint64_t kThreadCount = 4;
  constexpr uint64_t kKeyCount = 50000;
  constexpr Generation kRemovedMember{kThreadCount + 1};
  HolderIndex index;
  size_t taken_count = 0;
  const auto take_holders = [&](uint64_t number) {
    const HolderList holders = index.take_holders(InodeId{number});
    taken_count += holders.size() - std::ranges::count(holders, kRemovedMember);
  };
  {
    std::vector<std::jthread> threads;
    for (uint64_t member = 1; member <= kThreadCount; ++member) {
      threads.emplace_back([&index, member] {
        for (uint64_t number = 0; number < kKeyCount; ++number) {
          index.add_holder(InodeId{number}, Generation{member});
          index.add_holder(InodeId{number * member}, kRemovedMember);
        }
      });
    }
    for (uint64_t number = 0; number < kKeyCount; ++number) {
      take_holders(number);
      if (number % 1000 == 0) index.remove_holder(kRemovedMember);
    }
  }
  for (uint64_t number = 0; number < kKeyCount * kThreadCount; ++number) {
    take_holders(number);
  }
  EXPECT_EQ(taken_count, kThreadCount * kKeyCount);
  EXPECT_EQ(index.get_stored_pair_count(), 0U);
}

TEST(HolderIndexTest, MassRemovalIsSweptGradually) {
  constexpr uint64_t kKeyCount = 500000;
  HolderIndex index;
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    index.add_holder(InodeId{number}, Generation{1});
  }
  index.remove_holder(Generation{1});
  for (uint64_t number = 0; number < kKeyCount / 10; ++number) {
    index.add_holder(InodeId{kKeyCount + number}, Generation{2});
    // One batch of the applier.
    if (number == 256) {
      EXPECT_GT(index.get_stored_pair_count(), kKeyCount * 95 / 100);
    }
  }
  EXPECT_LT(index.get_stored_pair_count(), kKeyCount / 4);
}

}  // namespace
}  // namespace arenafs::metadata_server
