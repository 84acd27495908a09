#include "client/write/write_log.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

namespace arenafs {
namespace {

class StoppedScheduler : public Scheduler {
 public:
  TimePoint get_time() const override { return {}; }
};

class WriteLogTest : public testing::Test {
 protected:
  void write(uint64_t file_offset, std::string_view text) {
    copy_to_buffers(to_bytes(text), log.prepare_append(text.size()));
    log.append(file_offset, text.size());
  }

  std::string read(uint64_t file_offset, uint64_t length) const {
    std::string text(length, '.');
    for (const PendingBytes& bytes : log.find_writes(file_offset, length)) {
      text.replace(bytes.file_offset - file_offset, bytes.data.size(),
                   to_string_view(bytes.data.get_span()));
    }
    return text;
  }

  StoppedScheduler scheduler;
  MemoryBudget budget{scheduler, 64 * kKiB};
  WriteLog log{budget};
};

TEST_F(WriteLogTest, LaterWritesOverrideEarlierOnes) {
  write(2, "abc");
  write(5, "def");
  write(3, "XY");
  EXPECT_EQ(read(0, 10), "..aXYdef..");
  EXPECT_EQ(log.get_segment_count(), 2);
  log.trim(4);
  EXPECT_EQ(read(0, 10), "...XY.ef..");
}

TEST_F(WriteLogTest, SlicesFollowWriteOrderWithinTheExtent) {
  write(100, "abcdef");
  write(0, "XYZ");
  proto::Extent extent;
  extent.set_data_length(4);
  proto::Commit commit;
  log.add_slices(/*position=*/4, extent, commit);
  ASSERT_EQ(commit.slices_size(), 2);
  EXPECT_EQ(commit.slices(0).file_offset(), 104);
  EXPECT_EQ(commit.slices(0).length(), 2);
  EXPECT_EQ(commit.slices(1).file_offset(), 0);
  EXPECT_EQ(commit.slices(1).extent_offset(), 2);
  EXPECT_EQ(commit.slices(1).length(), 2);
  EXPECT_EQ(commit.minimum_size(), 106);
}

TEST_F(WriteLogTest, TrimmingEverythingReturnsTheMemory) {
  write(0, std::string(100 * kKiB, 'a'));
  EXPECT_TRUE(budget.is_exhausted());
  log.trim(log.get_end());
  EXPECT_FALSE(budget.is_exhausted());
}

TEST_F(WriteLogTest, AdoptedBuffersAlternateWithCopiesInOneChunk) {
  const Buffer first = Buffer::copy_from(to_bytes("XYZ"));
  write(0, "ab");
  log.adopt(2, first);
  log.adopt(5, Buffer::copy_from(to_bytes("W")));
  write(6, "cd");
  EXPECT_EQ(read(0, 9), "abXYZWcd.");
  const BufferList parts = log.get_data(0, 8);
  ASSERT_EQ(parts.size(), 4U);
  EXPECT_EQ(parts[1].data(), first.data());
  EXPECT_EQ(parts[3].data(), parts[0].data() + 2);
  log.trim(4);
  EXPECT_EQ(read(0, 9), "....ZWcd.");
}

TEST_F(WriteLogTest, AdoptedBufferIsChargedWithItsStorage) {
  const Buffer slice = Buffer::allocate(kMiB).get_slice(0, kKiB);
  EXPECT_FALSE(WriteLog::should_adopt(slice));
  log.adopt(0, slice);
  EXPECT_TRUE(budget.is_exhausted());
  log.trim(log.get_end());
  EXPECT_FALSE(budget.is_exhausted());
}

TEST_F(WriteLogTest, WaitingWritesLowerTheLimitButLeaveRoom) {
  std::optional<MemoryBudget::Deduction> deduction(std::in_place, budget, kMiB);
  EXPECT_FALSE(budget.is_exhausted());
  write(0, "a");
  EXPECT_TRUE(budget.is_exhausted());
  deduction.reset();
  EXPECT_FALSE(budget.is_exhausted());
}

TEST_F(WriteLogTest, TrimmingKeepsAPreparedAppend) {
  write(0, "a");
  *log.prepare_append(1).front().data() = std::byte{'b'};
  log.trim(log.get_end());
  log.append(1, 1);
  EXPECT_EQ(read(0, 2), ".b");
}

}  // namespace
}  // namespace arenafs
