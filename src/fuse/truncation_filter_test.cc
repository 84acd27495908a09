#include "fuse/truncation_filter.h"

#include <gtest/gtest.h>

namespace arenafs::fuse {
namespace {

constexpr InodeId kInodeId{2};
constexpr pid_t kThreadId = 7;

TEST(TruncationFilterTest, CheckCanPrecedeTheDirectHandle) {
  TruncationFilter filter;
  EXPECT_TRUE(filter.consume_check(kInodeId, kThreadId));
  filter.record_check(kInodeId, kThreadId);
  filter.add_inode(kInodeId);
  EXPECT_TRUE(filter.consume_check(kInodeId, kThreadId));
  EXPECT_FALSE(filter.consume_check(kInodeId, kThreadId));
}

TEST(TruncationFilterTest, InvisibleCallersShareTheirChecks) {
  TruncationFilter filter;
  filter.add_inode(kInodeId);
  for (int index = 0; index < 3; ++index) filter.record_check(kInodeId, 0);
  filter.record_change(kInodeId, 0, /*has_failed=*/false);
  EXPECT_TRUE(filter.consume_check(kInodeId, 0));
  EXPECT_TRUE(filter.consume_check(kInodeId, 0));
  filter.record_change(kInodeId, 0, /*has_failed=*/true);
  EXPECT_FALSE(filter.consume_check(kInodeId, 0));
}

}  // namespace
}  // namespace arenafs::fuse
