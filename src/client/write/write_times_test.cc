#include "client/write/write_times.h"

#include <gtest/gtest.h>

namespace arenafs {
namespace {

TEST(WriteTimesTest, CommitHasTheTimeOfItsLastWholeWrite) {
  WriteTimes times;
  for (int64_t index = 1; index <= 3; ++index) {
    times.record_write(index * kMiB, /*time_ns=*/100 * index);
  }
  EXPECT_EQ(times.take_commit_time_ns(2 * kMiB + 1), 200);
  EXPECT_EQ(times.take_commit_time_ns(3 * kMiB), 300);
}

TEST(WriteTimesTest, OnlyTheLastCommitHasTheLatestTime) {
  WriteTimes times;
  times.record_write(kMiB, /*time_ns=*/100);
  times.record_write(2 * kMiB, /*time_ns=*/100);
  EXPECT_EQ(times.take_commit_time_ns(kMiB / 2), 99);
  EXPECT_EQ(times.take_commit_time_ns(kMiB), 99);
  EXPECT_EQ(times.take_commit_time_ns(2 * kMiB), 100);
}

}  // namespace
}  // namespace arenafs
