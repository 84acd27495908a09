#include "fuse/truncation_filter.h"

#include <gtest/gtest.h>

namespace arenafs::fuse {
namespace {

constexpr InodeId kInodeId{2};
constexpr pid_t kThreadId = 7;
constexpr TruncationFilter::Source kSource{.handle_id = 1, .lock_owner = 1};

TEST(TruncationFilterTest, CheckCanPrecedeTheDirectHandle) {
  TruncationFilter filter;
  EXPECT_TRUE(filter.consume_check(kInodeId, kThreadId, kSource));
  filter.record_check(kInodeId, kThreadId);
  filter.add_inode(kInodeId);
  EXPECT_TRUE(filter.consume_check(kInodeId, kThreadId, kSource));
  EXPECT_FALSE(filter.consume_check(kInodeId, kThreadId, kSource));
}

TEST(TruncationFilterTest, InvisibleCallersShareTheirChecks) {
  TruncationFilter filter;
  filter.add_inode(kInodeId);
  for (int index = 0; index < 3; ++index) filter.record_check(kInodeId, 0);
  filter.record_change(kInodeId, 0);
  EXPECT_TRUE(filter.consume_check(kInodeId, 0, kSource));
  EXPECT_TRUE(filter.consume_check(kInodeId, 0, kSource));
  filter.record_failure(kInodeId, 0, kSource);
  EXPECT_FALSE(filter.consume_check(kInodeId, 0, kSource));
}

TEST(TruncationFilterTest, FailureKeepsTheChecksOfOtherSources) {
  TruncationFilter filter;
  filter.add_inode(kInodeId);
  for (int index = 0; index < 2; ++index) filter.record_check(kInodeId, 0);
  filter.record_failure(kInodeId, 0, kSource);
  EXPECT_FALSE(filter.consume_check(kInodeId, 0, kSource));
  EXPECT_TRUE(
      filter.consume_check(kInodeId, 0, {.handle_id = 2, .lock_owner = 1}));
  EXPECT_TRUE(
      filter.consume_check(kInodeId, 0, {.handle_id = 1, .lock_owner = 2}));
}

TEST(TruncationFilterTest, CheckOfAnotherCallerKeepsTheFailure) {
  TruncationFilter filter;
  filter.add_inode(kInodeId);
  filter.record_failure(kInodeId, 0, kSource);
  const uint64_t first_failure_id =
      filter.find_failure_id(kInodeId).value_or(0);
  filter.record_failure(kInodeId, 0, kSource);
  filter.record_check(kInodeId, 0);
  filter.remove_failure(kInodeId, first_failure_id);
  EXPECT_FALSE(filter.consume_check(kInodeId, 0, kSource));
  EXPECT_TRUE(filter.consume_check(kInodeId, 0, kSource));
}

TEST(TruncationFilterTest, SizeOfAnEarlierCheckIsIgnored) {
  TruncationFilter filter;
  const uint64_t first_check_id = filter.record_check(kInodeId, 0);
  filter.record_size(kInodeId, filter.record_check(kInodeId, 0), /*size=*/2);
  filter.record_size(kInodeId, first_check_id, /*size=*/1);
  EXPECT_EQ(filter.find_size(kInodeId, 0), 2u);
}

}  // namespace
}  // namespace arenafs::fuse
