// The requests that reads cause: merged misses, readahead and prefetching.
#include <gtest/gtest.h>

#include "base/counter.h"
#include "base/metrics.h"
#include "client/components.h"
#include "tests/simulation/read_run.h"

namespace arenafs {
namespace {

constexpr uint64_t kTileSize = kChecksumBlockSize;

class ColdReadTest : public testing::Test {
 protected:
  using File = ReadRun::File;
  using RangeList = std::vector<ReadRun::Range>;

  explicit ColdReadTest(ReadRun::Options options = {.memory_limit = 256 * kMiB})
      : run_(options) {
    // Connects to the server, and measures its latency.
    for (int index = 0; index < 16; ++index) {
      EXPECT_FALSE(read(create_file(kBlockSize), {{0, 1}}).has_error());
    }
    reset_counts();
  }

  File create_file(uint64_t size) { return run_.create_file(writer_, size); }
  auto start_read(const File& file, RangeList ranges) {
    return simulation_.start_task(
        reader_.process, run_.read_ranges(reader_, file, std::move(ranges)));
  }
  Result<void> read(const File& file, RangeList ranges) {
    return simulation_.run_task(
        reader_.process, run_.read_ranges(reader_, file, std::move(ranges)));
  }
  // Returns `count` tiles that are `stride` tiles apart, from the second on.
  static RangeList list_tiles(uint64_t count, uint64_t stride) {
    RangeList ranges;
    while (ranges.size() < count)
      ranges.push_back({(1 + ranges.size() * stride) * kTileSize, kTileSize});
    return ranges;
  }

  void reset_counts() {
    start_request_count_ = get_counter("client.array_read");
    start_size_ = process_metrics.block_read_bytes.get_value();
  }
  uint64_t get_request_count() const {
    return get_counter("client.array_read") - start_request_count_;
  }
  // Both the mount and the server count each byte.
  uint64_t get_fetched_size() const {
    return (process_metrics.block_read_bytes.get_value() - start_size_) / 2;
  }
  // Reads a new file of `size` bytes, and resets the counts.
  void open_transfer_window(uint64_t size) {
    const File file = create_file(size);
    EXPECT_FALSE(
        simulation_.run_task(reader_.process, run_.read_file(reader_, file))
            .has_error());
    reset_counts();
  }
  void block_replies() { network_.block_link("block0", "mount1"); }

  ReadRun run_;
  Simulation& simulation_ = run_.get_simulation();
  SimulatedNetwork& network_ = simulation_.get_network();
  ReadRun::Mount& writer_ = run_.add_mount();
  ReadRun::Mount& reader_ = run_.add_mount();
  uint64_t start_request_count_ = 0;
  uint64_t start_size_ = 0;
};

TEST_F(ColdReadTest, ConcurrentMissesShareOneRequest) {
  const File file = create_file(kMiB);
  for (const uint64_t length : {kTileSize, kMiB}) {
    reset_counts();
    block_replies();
    std::vector<decltype(start_read(file, {}))> reads(16);
    for (auto& slot : reads) slot = start_read(file, {{kMiB - length, length}});
    simulation_.advance_clock(100ms);
    network_.heal();
    simulation_.advance_clock(1s);
    for (const auto& slot : reads) EXPECT_FALSE(slot->value().has_error());
    EXPECT_EQ(get_request_count(), 1U);
  }
}

TEST_F(ColdReadTest, ConcurrentMissesShareOneChecksumTable) {
  const File file = create_file(kMiB);
  block_replies();
  const auto first = start_read(file, {{kTileSize, 1}});
  const auto second = start_read(file, {{3 * kTileSize, 1}});
  simulation_.advance_clock(100ms);
  network_.heal();
  simulation_.advance_clock(1s);
  EXPECT_FALSE(first->value().has_error());
  EXPECT_FALSE(second->value().has_error());
  EXPECT_EQ(get_fetched_size(), 2 * kTileSize + kBlockSize);
}

TEST_F(ColdReadTest, MergedReadsKeepTheirOwnTimeouts) {
  const Duration timeout =
      run_.get_cluster().get_config().timers.operation_timeout;
  const File file = create_file(kMiB);
  block_replies();
  const auto first = start_read(file, {{kTileSize, 1}});
  simulation_.advance_clock(timeout / 2);
  const auto same_block = start_read(file, {{kTileSize, 1}});
  const auto same_table = start_read(file, {{3 * kTileSize, 1}});
  simulation_.advance_clock(timeout / 4 * 3);
  EXPECT_TRUE(first->value().has_error(ErrorCode::kTimeout));
  network_.heal();
  simulation_.advance_clock(5s);
  EXPECT_FALSE(same_block->value().has_error());
  EXPECT_FALSE(same_table->value().has_error());
}

TEST_F(ColdReadTest, DamageOutsideItsRangeDoesNotFailAMergedRead) {
  const File file = create_file(kMiB);
  ClientComponents& client = writer_.client.get_components();
  const uint64_t address =
      simulation_
          .run_task(writer_.process,
                    client.session.read(
                        client.membership.begin_background_operation(),
                        make_inode_query(file.inode_id)))
          .get_value()
          ->extent_map()
          .slices(0)
          .extent()
          .address();
  run_.get_cluster()
      .find_lun_file(get_lun_id(address))
      ->flip_bit(get_lun_offset(address) + 2 * kTileSize);
  const uint64_t merge_count = get_counter("client.read_merged");
  block_replies();
  const auto damaged = start_read(file, {{kTileSize, 2 * kTileSize}});
  simulation_.advance_clock(100ms);
  const auto intact = start_read(file, {{kTileSize, kTileSize}});
  simulation_.advance_clock(20ms);
  EXPECT_EQ(get_counter("client.read_merged"), merge_count + 1);
  network_.heal();
  simulation_.advance_clock(2s);
  EXPECT_TRUE(damaged->value().has_error(ErrorCode::kChecksumMismatch));
  EXPECT_FALSE(intact->value().has_error());
}

// N361. The link carries a tile in 0.25 s, and its chunk in 4 s.
TEST_F(ColdReadTest, ShortReadDoesNotWaitForItsChunk) {
  const File file = create_file(kMiB);
  network_.limit_bandwidth("block0", 4 * kTileSize);
  for (const ReadRun::Range& range : list_tiles(7, /*stride=*/2)) {
    const Duration start_time = simulation_.get_time();
    EXPECT_FALSE(read(file, {range}).has_error());
    EXPECT_LT(simulation_.get_time() - start_time, 2s);
  }
  EXPECT_EQ(get_request_count(), 8U);
}

TEST_F(ColdReadTest, FirstReadRequestsTheWholeFile) {
  const File file = create_file(12 * kMiB);
  open_transfer_window(16 * kMiB);
  block_replies();
  start_read(file, {{0, kMiB}});
  simulation_.advance_clock(100ms);
  EXPECT_GE(get_request_count(), 12U);
}

TEST_F(ColdReadTest, ReadaheadIsPacedButContinuesBehindOverdueRequests) {
  const File file = create_file(32 * kMiB);
  network_.limit_bandwidth("mount1", 100 * kMiB);
  open_transfer_window(64 * kMiB);
  block_replies();
  start_read(file, {{0, kMiB}});
  simulation_.advance_clock(100ms);
  EXPECT_LE(get_request_count(), 13U);
  simulation_.advance_clock(500ms);
  EXPECT_EQ(get_request_count(), 17U);
}

TEST_F(ColdReadTest, RegionIsPrefetchedOnlyWhileNoBulkReadIsInFlight) {
  const File texture = create_file(8 * kMiB);
  const File plate = create_file(kMiB);
  const uint64_t prefetch_count = get_counter("client.prefetch");
  block_replies();
  start_read(plate, {{0, kMiB}});
  simulation_.advance_clock(100ms);
  for (const ReadRun::Range& range : list_tiles(32, /*stride=*/4))
    start_read(texture, {range});
  simulation_.advance_clock(100ms);
  EXPECT_EQ(get_counter("client.prefetch"), prefetch_count);
  network_.heal();
  simulation_.advance_clock(1s);
  EXPECT_EQ(get_counter("client.prefetch"), prefetch_count + 8);
}

TEST_F(ColdReadTest, UnusedReadaheadStopsBeingDeep) {
  std::vector<File> files;
  while (files.size() < 16) files.push_back(create_file(8 * kMiB));
  for (const File& file : files) {
    simulation_.advance_clock(1s);
    reset_counts();
    EXPECT_FALSE(read(file, {{0, kMiB}}).has_error());
  }
  EXPECT_EQ(get_request_count(), 3U);
}

TEST_F(ColdReadTest, SmallFileTakesOneRequest) {
  const File file = create_file(3 * kTileSize);
  EXPECT_FALSE(
      simulation_
          .run_task(reader_.process, run_.read_file(reader_, file, kBlockSize))
          .has_error());
  EXPECT_EQ(get_request_count(), 1U);
}

TEST_F(ColdReadTest, DenselyReadFileIsPrefetched) {
  const File file = create_file(8 * kMiB);
  EXPECT_FALSE(read(file, list_tiles(20, /*stride=*/6)).has_error());
  simulation_.advance_clock(1s);
  block_replies();
  EXPECT_FALSE(read(file, list_tiles(60, /*stride=*/2)).has_error());
}

class SmallFileReadTest : public ColdReadTest {
 protected:
  // Creates a directory of small files, whose attributes the reader has cached.
  std::vector<File> create_listed_files() {
    const InodeId directory_id = run_.create_directory(writer_);
    std::vector<File> files;
    while (files.size() < 32)
      files.push_back(run_.create_file(writer_, 48 * kKiB, directory_id));
    simulation_.advance_clock(30s);
    // Renews the idle mount's cache lease, without which it keeps no listing.
    reader_.client.has_cache_lease();
    simulation_.advance_clock(100ms);
    EXPECT_FALSE(simulation_
                     .run_task(reader_.process,
                               reader_.client.list_directory(directory_id, 0))
                     .has_error());
    for (const File& file : files) EXPECT_FALSE(read(file, {}).has_error());
    reset_counts();
    return files;
  }
};

TEST_F(SmallFileReadTest, MissLoadsTheOtherFilesOfItsDirectory) {
  const std::vector<File> files = create_listed_files();
  EXPECT_FALSE(read(files[0], {{0, kTileSize}}).has_error());
  simulation_.advance_clock(1s);
  block_replies();
  for (const File& file : files)
    EXPECT_FALSE(read(file, {{0, kTileSize}}).has_error());
  EXPECT_EQ(get_request_count(), files.size());
}

TEST_F(SmallFileReadTest, PrefetchingStopsIfItsFilesAreNotRead) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_FALSE(read(create_listed_files()[0], {{0, kTileSize}}).has_error());
    simulation_.advance_clock(1s);
    if (index == 0) {
      EXPECT_EQ(get_request_count(), 32U);
    }
  }
  EXPECT_EQ(get_request_count(), 1U);
}

// Its files have more slices than come with an inode.
class ShortExtentReadTest : public ColdReadTest {
 protected:
  ShortExtentReadTest() : ColdReadTest({.arena_size = kMiB}) {}

  const File file_ = create_file(80 * kMiB);
};

TEST_F(ShortExtentReadTest, HandlesShareTheExtentMap) {
  simulation_.advance_clock(30s);
  EXPECT_FALSE(read(file_, {{78 * kMiB, 1}}).has_error());
  const uint64_t query_count = get_counter("client.query");
  EXPECT_FALSE(read(file_, {{79 * kMiB, 1}, {70 * kMiB, 1}}).has_error());
  EXPECT_EQ(get_counter("client.query"), query_count);
}

TEST_F(ShortExtentReadTest, SharedExtentMapEndsWithItsVersion) {
  EXPECT_FALSE(read(file_, {{78 * kMiB, 1}}).has_error());
  File truncated = file_;
  truncated.size = 78 * kMiB + 10;
  proto::SetAttributes request;
  request.set_inode_id(to_integer(file_.inode_id));
  request.set_size(truncated.size);
  EXPECT_FALSE(simulation_
                   .run_task(writer_.process,
                             writer_.client.set_attributes(request, nullptr))
                   .has_error());
  EXPECT_FALSE(read(truncated, {{78 * kMiB, kTileSize}}).has_error());
}

class LowLatencyReadTest : public ColdReadTest {
 protected:
  LowLatencyReadTest()
      : ColdReadTest({.min_latency = 20us, .max_latency = 200us}) {}
};

TEST_F(LowLatencyReadTest, RandomReadsPrefetchNoRegion) {
  const File file = create_file(8 * kMiB);
  EXPECT_FALSE(read(file, list_tiles(20, /*stride=*/6)).has_error());
  simulation_.advance_clock(1s);
  EXPECT_EQ(get_request_count(), 20U);
}

class SmallCacheReadTest : public ColdReadTest {
 protected:
  SmallCacheReadTest() : ColdReadTest({.memory_limit = 32 * kMiB}) {}
};

TEST_F(SmallCacheReadTest, UniformReadsOfLargeFileFetchLittleMore) {
  constexpr uint64_t kFileSize = 192 * kMiB;
  const File file = create_file(kFileSize);
  RangeList ranges(2000);
  for (ReadRun::Range& range : ranges) {
    range = {simulation_.get_random().get_below(kFileSize), 1};
  }
  EXPECT_FALSE(read(file, ranges).has_error());
  EXPECT_LT(get_fetched_size(), 2 * ranges.size() * kTileSize);
}

}  // namespace
}  // namespace arenafs
