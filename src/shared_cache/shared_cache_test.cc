#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <random>
#include <thread>

#include "shared_cache/path_walk.h"
#include "shared_cache/table_writer.h"

namespace arenafs::shared_cache {
namespace {

class SharedTableTest : public testing::Test {
 protected:
  SharedTableTest() { writer_.set_lease_expiry(100); }

  template <typename Value>
  void insert_value(const RecordKey& key, const Value& value) {
    writer_.insert_record(
        key, {reinterpret_cast<const char*>(&value), sizeof(value)});
  }
  void add_directory(uint64_t parent_id, std::string_view name, uint64_t id,
                     uint32_t access) {
    insert_value({RecordKind::kEntry, parent_id, name},
                 EntryValue{id, S_IFDIR});
    insert_value({RecordKind::kInode, id},
                 InodeValue{access, 1, {.st_nlink = 2}});
  }
  void add_link(std::string_view name, uint64_t id, std::string_view target) {
    insert_value({RecordKind::kEntry, 1, name}, EntryValue{id, S_IFLNK});
    writer_.insert_record({RecordKind::kLinkTarget, id}, target);
  }
  WalkOutcome resolve_path(std::string_view path,
                           WalkGoal goal = WalkGoal::kStatus) {
    const TableReader reader(*table_);
    return walk_.resolve_path(reader, 1, path, {goal, true});
  }

  const std::unique_ptr<Table> table_ = std::make_unique<Table>();
  TableWriter writer_{*table_};
  PathWalk walk_;
};

TEST_F(SharedTableTest, RemovalAndExpiryInvalidateTransaction) {
  const RecordKey key{RecordKind::kLinkTarget, 7};
  writer_.insert_record(key, "target");
  const TableReader reader(*table_);
  EXPECT_EQ(reader.find_record(key).value_or(Record()).value, "target");
  EXPECT_TRUE(reader.is_valid(99));
  writer_.set_lease_expiry(200);
  EXPECT_FALSE(reader.is_valid(100));
  writer_.remove_record(key);
  EXPECT_FALSE(reader.is_valid(99));
  EXPECT_FALSE(TableReader(*table_).find_record(key));

  const TableReader later_reader(*table_);
  writer_.retire_table();
  EXPECT_FALSE(later_reader.is_valid(99));
}

// The writer fills the heap many times.
TEST_F(SharedTableTest, ConcurrentReaderAcceptsNoTornOrRemovedValue) {
  constexpr size_t kWordCount = 512;
  const RecordKey key{RecordKind::kListing, 1};
  std::atomic<uint64_t> completed_number = 0;
  std::atomic<uint64_t> valid_count = 0;
  const std::jthread reader_thread([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const uint64_t min_number = completed_number;
      const TableReader reader(*table_);
      const std::optional<Record> record = reader.find_record(key);
      if (!record) continue;
      const auto words = record->copy_value<std::array<uint64_t, kWordCount>>();
      if (!reader.is_valid(0)) continue;
      ++valid_count;
      EXPECT_GE(words[0], min_number);
      EXPECT_EQ(std::ranges::count(words, words[0]), kWordCount);
    }
  });
  for (uint64_t number = 1; number < 50'000 || valid_count < 100; ++number) {
    std::array<uint64_t, kWordCount> words{};
    words.fill(number);
    insert_value(key, words);
    completed_number = number;
  }
}

TEST_F(SharedTableTest, WalkRequestsNothingBehindDeniedDirectory) {
  add_directory(0, "", 1, R_OK | X_OK);
  add_directory(1, "private", 2, R_OK);
  add_directory(1, "unlisted", 3, X_OK);
  EXPECT_EQ(resolve_path("private"), WalkOutcome::kFound);
  EXPECT_EQ(resolve_path("private/file"), WalkOutcome::kUnsupported);
  EXPECT_EQ(resolve_path("private/.."), WalkOutcome::kUnsupported);
  EXPECT_EQ(resolve_path(".."), WalkOutcome::kUnsupported);
  EXPECT_EQ(resolve_path("unlisted", WalkGoal::kListing),
            WalkOutcome::kUnsupported);
  ASSERT_EQ(resolve_path("unlisted/file"), WalkOutcome::kMissingRecord);
  EXPECT_EQ(walk_.missing_key, (RecordKey{RecordKind::kEntry, 3, "file"}));
}

TEST_F(SharedTableTest, WalkFollowsLinks) {
  add_directory(0, "", 1, X_OK);
  add_directory(1, "a", 2, X_OK);
  add_directory(2, "b", 3, X_OK);
  add_link("relative", 4, "a/b");
  add_link("absolute", 5, "/other");
  add_link("loop", 6, "loop");
  ASSERT_EQ(resolve_path("relative/..//."), WalkOutcome::kFound);
  ASSERT_EQ(walk_.get_depth(), 1);
  EXPECT_STREQ(walk_.get_name(1), "a");
  ASSERT_EQ(resolve_path("absolute/file"), WalkOutcome::kAbsoluteLink);
  EXPECT_EQ(walk_.get_remaining_path(), "/other/file");
  EXPECT_EQ(resolve_path("loop"), WalkOutcome::kUnsupported);
}

TEST_F(SharedTableTest, WalkOfRandomPathStaysInBounds) {
  add_directory(0, "", 1, X_OK);
  add_directory(1, "a", 1, X_OK);
  add_link("l", 2, "a/././././././././././././././././a");
  const std::array<std::string, 6> parts{
      "a/", "a/", "l/", "../", "/", std::string(250, 'n') + "/"};
  std::mt19937 random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string path;
    const size_t part_count = 1 + random() % parts.size();
    for (size_t count = random() % 600; count > 0; --count) {
      path += parts.at(random() % part_count);
    }
    resolve_path(path);
    ASSERT_LE(walk_.get_depth(), kMaxPathDepth);
    ASSERT_LE(walk_.get_remaining_path().size(), kMaxPathLength);
  }
}

}  // namespace
}  // namespace arenafs::shared_cache
