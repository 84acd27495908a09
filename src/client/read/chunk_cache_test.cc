#include "client/read/chunk_cache.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cstring>
#include <random>

namespace arenafs {
namespace {

class ManualScheduler : public Scheduler {
 public:
  TimePoint get_time() const override { return now; }

  TimePoint now;
};

class ChunkCacheTest : public testing::Test {
 protected:
  static constexpr uint64_t kCapacityInChunks = 15;

  // Reads the chunks [first, first + count), and returns the number of hits.
  uint64_t read_chunks(uint64_t first, uint64_t count) {
    uint64_t hit_count = 0;
    for (uint64_t index = first; index < first + count; ++index) {
      const ChunkCache::Key key{{index, 0}, 0};
      if (cache_.find_chunk(key) != nullptr) {
        ++hit_count;
      } else if (cache_.record_miss(key, /*min_read_count=*/2)) {
        cache_.insert_chunk(key, Buffer::allocate(ChunkCache::kChunkSize));
        ++insertion_count_;
      }
    }
    return hit_count;
  }

  void fill_cache() {
    for (int pass = 0; pass < 3; ++pass) read_chunks(0, kCapacityInChunks);
    ASSERT_EQ(read_chunks(0, kCapacityInChunks), kCapacityInChunks);
  }

  ManualScheduler scheduler_;
  ChunkCache cache_{scheduler_, 17 * kMiB};
  uint64_t insertion_count_ = 0;
};

TEST_F(ChunkCacheTest, ScanInsertsAndEvictsNothing) {
  fill_cache();
  EXPECT_EQ(read_chunks(100, 10000), 0U);
  EXPECT_EQ(insertion_count_, kCapacityInChunks);
  EXPECT_EQ(read_chunks(0, kCapacityInChunks), kCapacityInChunks);
}

TEST_F(ChunkCacheTest, NewPopularChunksReplaceOldOnes) {
  for (int pass = 0; pass < 1000; ++pass) read_chunks(0, kCapacityInChunks);
  for (int pass = 0; pass < 100; ++pass) read_chunks(100, kCapacityInChunks);
  EXPECT_EQ(read_chunks(100, kCapacityInChunks), kCapacityInChunks);
}

TEST_F(ChunkCacheTest, UniformReadsBeyondTheCapacityRarelyInsert) {
  std::minstd_rand random;
  for (int index = 0; index < 10000; ++index) {
    read_chunks(random() % (3 * kCapacityInChunks), 1);
  }
  EXPECT_LT(insertion_count_, 200U);
}

TEST_F(ChunkCacheTest, YieldsMemoryAtOnceAndRegainsItLater) {
  fill_cache();
  cache_.record_other_usage(12 * kMiB);
  cache_.record_other_usage(0);
  read_chunks(0, kCapacityInChunks);
  EXPECT_EQ(read_chunks(0, kCapacityInChunks), 4U);
  cache_.record_other_usage(20 * kMiB);
  EXPECT_EQ(read_chunks(0, kCapacityInChunks), 0U);

  scheduler_.now += 10s;
  cache_.record_other_usage(0);
  fill_cache();
}

TEST_F(ChunkCacheTest, FreeSlotsOfASmallLimitAreReturnedToTheKernel) {
  std::vector<std::byte*> addresses;
  {
    BufferList buffers;
    while (buffers.size() < 40) {
      buffers.push_back(Buffer::allocate(kMiB));
      std::memset(addresses.emplace_back(buffers.back().data()), 1, kMiB);
    }
  }
  cache_.record_other_usage(17 * kMiB);
  const auto is_resident = [](std::byte* address) {
    unsigned char status = 0;
    return mincore(address, kBlockSize, &status) == 0 && (status & 1) != 0;
  };
  // The pool keeps at most one region.
  EXPECT_LE(std::ranges::count_if(addresses, is_resident), 15);
}

}  // namespace
}  // namespace arenafs
