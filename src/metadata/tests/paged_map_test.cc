#include "metadata/tables/paged_map.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace arenafs::metadata {
namespace {

using StringMap = PagedMap<std::string, std::string>;
using ModelMap = std::map<std::string, std::string>;

void expect_equal_rows(const StringMap& actual, const ModelMap& expected) {
  ASSERT_EQ(actual.size(), expected.size());
  using Rows = std::vector<StringMap::value_type>;
  ASSERT_EQ(Rows(actual.begin(), actual.end()),
            Rows(expected.begin(), expected.end()));
  auto position = actual.end();
  for (auto row = expected.rbegin(); row != expected.rend(); ++row) {
    ASSERT_EQ((--position)->first, row->first);
  }
}

void expect_equal_search(const StringMap& actual, const ModelMap& expected,
                         const std::string& key) {
  const auto get_key = [](const auto& map, auto position) {
    return position == map.end() ? "end" : position->first;
  };
  ASSERT_EQ(get_key(actual, actual.lower_bound(key)),
            get_key(expected, expected.lower_bound(key)));
  ASSERT_EQ(get_key(actual, actual.upper_bound(key)),
            get_key(expected, expected.upper_bound(key)));
  ASSERT_EQ(actual.find_row(key) != nullptr, expected.contains(key));
}

TEST(PagedMapTest, MatchesStandardMapWhileItGrowsAndShrinks) {
  constexpr int kKeyCount = 3000;
  std::mt19937 random;
  StringMap actual;
  ModelMap expected;
  for (int phase = 0; phase < 120; ++phase) {
    const uint32_t erase_percent = random() % 3 * 50;
    // Ascending, descending or scattered keys.
    const int stride = std::array{1, kKeyCount - 1, 1237}[random() % 3];
    int number = static_cast<int>(random() % kKeyCount);
    for (uint32_t count = random() % (2 * kKeyCount); count > 0; --count) {
      number = (number + stride) % kKeyCount;
      const std::string key =
          std::to_string(10'000 + number) + "-long-key-suffix";
      if (random() % 100 < erase_percent) {
        ASSERT_EQ(actual.erase_row(key), expected.erase(key) == 1);
      } else {
        expected[key] = key + std::to_string(count);
        ASSERT_EQ(actual.put_row(key, expected[key]), expected[key]);
      }
      expect_equal_search(actual, expected, key);
    }
    ASSERT_NO_FATAL_FAILURE(expect_equal_rows(actual, expected));
  }
}

TEST(PagedMapTest, ListsAreFilledInParallelAndAppendedOnlyInOrder) {
  constexpr int kRowsPerList = 1000;
  const auto make_key = [](int number) {
    return std::to_string(100'000 + number);
  };
  StringMap actual;
  ModelMap expected;
  for (int batch = 0; batch < 4; ++batch) {
    std::deque<StringMap::PageList> lists;
    std::vector<std::jthread> threads;
    while (lists.size() < 4) {
      const int first = static_cast<int>(expected.size());
      for (int offset = 0; offset < kRowsPerList; ++offset)
        expected[make_key(first + offset)] = "row";
      threads.emplace_back(
          [&list = lists.emplace_back(actual), make_key, first] {
            int number = first;
            EXPECT_TRUE(
                list.fill_pages([&]() -> std::optional<StringMap::value_type> {
                  if (number == first + kRowsPerList) return std::nullopt;
                  return StringMap::value_type(make_key(number++), "row");
                }));
          });
    }
    threads.clear();
    for (size_t index = 1; index < lists.size(); ++index) {
      ASSERT_TRUE(actual.append_pages(lists[index]));
    }
    ASSERT_FALSE(actual.append_pages(lists[0]));
    ASSERT_EQ(actual.size(), expected.size() - kRowsPerList);
    for (const auto& [key, row] : expected) actual.put_row(key, row);
    ASSERT_NO_FATAL_FAILURE(expect_equal_rows(actual, expected));
  }
  EXPECT_FALSE(StringMap::PageList(actual).fill_pages(
      [] { return StringMap::value_type("repeated", "row"); }));
}

TEST(PagedMapTest, PagesStayDense) {
  constexpr uint64_t kRowCount = 100'000;
  constexpr uint64_t kFullPageCount = kRowCount * 17 / kTablePageSize;
  std::mt19937_64 random;
  PagedMap<uint64_t, uint64_t> ascending;
  PagedMap<uint64_t, uint64_t> scattered;
  for (uint64_t index = 0; index < kRowCount; ++index) {
    ascending.put_row(index, 0);
    scattered.put_row(random(), 0);
  }
  EXPECT_LT(ascending.get_page_count(), kFullPageCount * 105 / 100);
  EXPECT_LT(scattered.get_page_count(), kFullPageCount * 130 / 100);
  for (uint64_t index = 0; index < kRowCount; ++index) {
    if (index % 10 != 0) ascending.erase_row(index);
  }
  EXPECT_LT(ascending.get_page_count(), kFullPageCount / 4);
}

TEST(PagedMapTest, ReusesThePagesThatAnotherMapHasFreed) {
  constexpr uint64_t kRowCount = 2'000'000;
  const size_t initial_size = get_page_memory_size();
  PagedMap<uint64_t, uint64_t> first;
  for (uint64_t key = 0; key < kRowCount; ++key) first.append_row(key, 0);
  const size_t full_size = get_page_memory_size();
  ASSERT_GT(full_size, initial_size + kRowCount * sizeof(uint64_t));
  for (uint64_t key = 0; key < kRowCount; ++key) {
    if (key % 1000 != 0) first.erase_row(key);
  }
  PagedMap<uint64_t, int64_t> second;
  for (uint64_t key = 0; key < kRowCount * 9 / 10; ++key)
    second.append_row(key, 0);
  EXPECT_LE(get_page_memory_size(), full_size);
}

}  // namespace
}  // namespace arenafs::metadata
