// Scripted races between a read or a stat and a change to the same file.
#include <gtest/gtest.h>

#include <deque>

#include "base/counter.h"
#include "protocol/extent_format.h"
#include "tests/simulation/scenario.h"

namespace arenafs {
namespace {

class ReadRegressionTest : public testing::TestWithParam<uint64_t> {
 protected:
  template <typename T>
  auto start_call(Node& node, Task<Result<T>> call) {
    auto slot = simulation_.start_task(*node.process, std::move(call));
    simulation_.advance_clock(20ms);
    return slot;
  }

  template <typename T>
  Result<T> wait_for_result(
      const std::shared_ptr<std::optional<Result<T>>>& slot) {
    if (cluster_.poll_until([&] { return slot->has_value(); })) return **slot;
    return make_error(ErrorCode::kTimeout, "the call is blocked");
  }

  void write_range(OpenFile& file, uint64_t offset, uint64_t length) {
    cluster_.run_task(writer_, writer_.client->write(file, offset, length))
        .get_value();
  }

  void commit_writes(OpenFile& file) {
    cluster_
        .run_task(writer_,
                  writer_.client->flush_file(file, /*is_closing=*/false))
        .get_value();
  }

  // Returns a file with kFrameLength committed bytes and an uncommitted append.
  OpenFile create_file_with_pending_append() {
    OpenFile file = scenario_.start_frame(writer_);
    commit_writes(file);
    write_range(file, kFrameLength, kBlockSize);
    return file;
  }

  // Holds the reply to the commit that releases the write lease of `file`,
  // while another client truncates the file to size 0.
  void truncate_after_unacknowledged_release(OpenFile& file) {
    network_.block_link(cluster_.find_leader()->name, writer_.name);
    const auto flushed = start_call(
        writer_, writer_.client->flush_file(file, /*is_closing=*/true));
    ASSERT_FALSE(cluster_
                     .run_task(other_, other_.client->set_attributes(
                                           file.inode_id, /*size=*/0, nullptr))
                     .has_error());
    ASSERT_FALSE(flushed->has_value());
  }

  // Has another client truncate `file` to size 0, which must make the leader
  // revoke the writer's lease.
  void truncate_after_revocation(const OpenFile& file) {
    scenario_.checkers.are_faults_expected = true;
    ASSERT_FALSE(cluster_
                     .run_task(other_, other_.client->set_attributes(
                                           file.inode_id, /*size=*/0, nullptr))
                     .has_error());
    ASSERT_EQ(scenario_.checkers.log.get_revocation_count(), 1U);
  }

  Scenario scenario_{
      {.simulation = {.seed = GetParam()}, .block_server_count = 1}};
  Cluster& cluster_ = scenario_.cluster;
  Simulation& simulation_ = scenario_.simulation;
  SimulatedNetwork& network_ = simulation_.get_network();
  Node& block_server_ = *scenario_.block_servers[0];
  Node& writer_ = *scenario_.clients[0];
  Node& other_ = *scenario_.clients[1];
};

TEST_P(ReadRegressionTest, PendingWritesDoNotOverlayRemoteTruncation) {
  OpenFile file = create_file_with_pending_append();
  ASSERT_NO_FATAL_FAILURE(truncate_after_unacknowledged_release(file));
  const auto read = start_call(writer_, writer_.client->read(file, 0, kMiB));
  network_.heal();

  const Result<Content> data = wait_for_result(read);
  ASSERT_FALSE(data.has_error());
  EXPECT_EQ(data.get_value().get_size(), 0U) << data.get_value().to_string();
  EXPECT_FALSE(scenario_.close_file(writer_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

// The read starts before the append commits. A disk error makes it fetch the
// extent map again after the truncation.
TEST_P(ReadRegressionTest, PendingWritesDoNotOverlayLocalTruncation) {
  OpenFile file = create_file_with_pending_append();
  const std::string leader_name = cluster_.find_leader()->name;
  network_.block_link(leader_name, writer_.name);
  const auto truncated = start_call(
      writer_,
      writer_.client->set_attributes(file.inode_id, /*size=*/0, &file));
  DiskOptions& disk = simulation_.get_disk(block_server_.name).get_options();
  disk.read_error_probability = 1;
  network_.block_link(block_server_.name, writer_.name);
  const auto read = start_call(writer_, writer_.client->read(file, 0, kMiB));
  network_.unblock_link(leader_name, writer_.name);
  ASSERT_FALSE(wait_for_result(truncated).has_error());
  ASSERT_FALSE(read->has_value());
  disk.read_error_probability = 0;
  network_.heal();

  const Result<Content> data = wait_for_result(read);
  ASSERT_FALSE(data.has_error());
  EXPECT_EQ(data.get_value().get_size(), 0U) << data.get_value().to_string();
  EXPECT_FALSE(scenario_.close_file(writer_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(ReadRegressionTest, StatOmitsPendingSizeAfterRemoteTruncation) {
  OpenFile file = create_file_with_pending_append();
  ASSERT_NO_FATAL_FAILURE(truncate_after_unacknowledged_release(file));
  const auto stat =
      start_call(writer_, writer_.client->get_attributes(file.inode_id));
  network_.heal();

  const Result<proto::Attributes> attributes = wait_for_result(stat);
  ASSERT_FALSE(attributes.has_error());
  EXPECT_EQ(attributes.get_value().size(), 0U);
  EXPECT_FALSE(scenario_.close_file(writer_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

// The writer cannot upload its append, so it never sends the release.
TEST_P(ReadRegressionTest, PendingWritesDoNotOverlayTruncationAfterRevocation) {
  OpenFile file = create_file_with_pending_append();
  OpenFile reader =
      cluster_.run_task(writer_, writer_.client->open_file(file.inode_id, {}))
          .get_value();
  network_.block_link(writer_.name, block_server_.name);
  ASSERT_NO_FATAL_FAILURE(truncate_after_revocation(file));
  const auto read = start_call(writer_, writer_.client->read(reader, 0, kMiB));
  const auto own_read =
      start_call(writer_, writer_.client->read(file, 0, kMiB));
  const auto stat =
      start_call(writer_, writer_.client->get_attributes(file.inode_id));
  network_.heal();

  const Result<Content> data = wait_for_result(read);
  ASSERT_FALSE(data.has_error());
  EXPECT_EQ(data.get_value().get_size(), 0U) << data.get_value().to_string();
  const Result<proto::Attributes> attributes = wait_for_result(stat);
  ASSERT_FALSE(attributes.has_error());
  EXPECT_EQ(attributes.get_value().size(), 0U);
  // The append was dropped, which its own handle must not hide.
  EXPECT_TRUE(wait_for_result(own_read).has_error(ErrorCode::kStaleWriteLease));
  EXPECT_FALSE(scenario_.close_file(writer_, reader).has_error());
  EXPECT_TRUE(scenario_.close_file(writer_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

// The commit is applied and its reply is lost. Reads race with its retry.
TEST_P(ReadRegressionTest, UnacknowledgedCommitDoesNotOverlayTruncation) {
  OpenFile file = create_file_with_pending_append();
  network_.block_link(cluster_.find_leader()->name, writer_.name);
  start_call(writer_, writer_.client->flush_file(file, /*is_closing=*/false));
  ASSERT_NO_FATAL_FAILURE(truncate_after_revocation(file));
  network_.reset_connections(writer_.name);
  network_.heal();
  ASSERT_TRUE(cluster_.wait_until_clients_live(10s));

  const Result<Content> data =
      cluster_.run_task(writer_, writer_.client->read(file, 0, kMiB));
  ASSERT_FALSE(data.has_error()) << data.get_error().message;
  EXPECT_EQ(data.get_value().get_size(), 0U) << data.get_value().to_string();
  std::ignore = scenario_.close_file(writer_, file);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(ReadRegressionTest, FragmentedReadReturnsOneVersion) {
  // More slices than the reply to an inode query contains.
  constexpr uint64_t kSliceCount = 24;
  constexpr uint64_t kStride = 2 * kBlockSize;
  // Connects the reader to the block server.
  ASSERT_FALSE(scenario_.publish(other_, "first").has_error());
  OpenFile file = scenario_.start_frame(writer_, kBlockSize);
  for (uint64_t index = 1; index < kSliceCount; ++index) {
    write_range(file, index * kStride, kBlockSize);
  }
  commit_writes(file);
  const Content old_data = scenario_.read(writer_, writer_.name).get_value();

  network_.block_link(block_server_.name, other_.name);
  const auto read = start_call(other_, read_file(*other_.client, writer_.name));
  write_range(file, 0, old_data.get_size());
  ASSERT_FALSE(scenario_.close_file(writer_, file).has_error());
  ASSERT_FALSE(read->has_value());
  network_.heal();

  const Result<Content> data = wait_for_result(read);
  ASSERT_FALSE(data.has_error());
  const Content new_data = scenario_.read(writer_, writer_.name).get_value();
  EXPECT_TRUE(data.get_value().has_same_bytes(old_data) ||
              data.get_value().has_same_bytes(new_data))
      << data.get_value().to_string();
  EXPECT_EQ(scenario_.finish_run(), "");
}

// The reply with the old extent map arrives after the file has changed. Every
// version has data at or after offset 0, so kPastEndOfFile mixes two versions.
TEST_P(ReadRegressionTest, SeekDataUsesOneVersion) {
  OpenFile file = scenario_.start_frame(writer_, /*length=*/0);
  OpenFile reader_file =
      cluster_.run_task(other_, other_.client->open_file(file.inode_id, {}))
          .get_value();
  write_range(file, kFrameLength, kBlockSize);
  commit_writes(file);

  network_.block_link(cluster_.find_leader()->name, other_.name);
  const auto seek =
      start_call(other_, other_.client->get_client().seek_file(
                             reader_file.handle, 0, /*is_hole=*/false));
  write_range(file, 0, kBlockSize);
  ASSERT_FALSE(cluster_
                   .run_task(writer_, writer_.client->set_attributes(
                                          file.inode_id, kBlockSize, &file))
                   .has_error());
  ASSERT_FALSE(seek->has_value());
  network_.heal();

  const Result<uint64_t> offset = wait_for_result(seek);
  ASSERT_FALSE(offset.has_error()) << offset.get_error().message;
  EXPECT_TRUE(offset.get_value() == kFrameLength || offset.get_value() == 0)
      << "offset=" << offset.get_value();
  EXPECT_FALSE(scenario_.close_file(other_, reader_file).has_error());
  EXPECT_FALSE(scenario_.close_file(writer_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

// To the client, a bit that is flipped temporarily on the LUN is the same as a
// bit that the network flips in consecutive replies.
TEST_P(ReadRegressionTest, ThreeCorruptRepliesAreNotReportedAsDamage) {
  const uint64_t address = scenario_.publish_extent("frame");
  const Content expected = scenario_.read(writer_, "frame").get_value();
  const uint64_t damage_count = get_counter("client.damage_found");
  const uint64_t mismatch_count = get_counter("client.read_repeated");
  SimulatedFile& lun = *cluster_.find_lun_file(get_lun_id(address));
  lun.flip_bit(get_lun_offset(address));
  const auto read = simulation_.start_task(*other_.process,
                                           read_file(*other_.client, "frame"));
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return get_counter("client.read_repeated") == mismatch_count + 3; },
      1s));
  lun.flip_bit(get_lun_offset(address));

  const Result<Content> data = wait_for_result(read);
  ASSERT_FALSE(data.has_error());
  EXPECT_TRUE(data.get_value().has_same_bytes(expected));
  EXPECT_EQ(get_counter("client.damage_found"), damage_count);
  EXPECT_EQ(scenario_.finish_run(), "");
}

// Some reads get four corrupted replies in a row, each with another checksum.
TEST_P(ReadRegressionTest, NetworkCorruptionIsNotReportedAsDamage) {
  constexpr int kFileCount = 40;
  const uint64_t repeated_count = get_counter("client.read_repeated");
  const uint64_t damage_count = get_counter("client.damage_found");
  // With some seeds, no bit flip hits the data of the first kFileCount reads.
  const auto has_repeated = [&] {
    return get_counter("client.read_repeated") > repeated_count;
  };
  for (int index = 0; index < (has_repeated() ? 1 : 5) * kFileCount; ++index) {
    // After a lapse of the lease, every read would fail without a request.
    ASSERT_TRUE(cluster_.wait_until_clients_live(30s));
    // An earlier file could be prefetched while nothing is corrupted.
    ASSERT_FALSE(scenario_.publish(writer_, fmt::to_string(index)).has_error());
    network_.get_options().bit_flip_probability = 0.15;
    EXPECT_FALSE(scenario_.read(other_, fmt::to_string(index))
                     .has_error(ErrorCode::kChecksumMismatch));
    network_.get_options().bit_flip_probability = 0;
  }
  EXPECT_GT(get_counter("client.read_repeated"), repeated_count);
  EXPECT_EQ(get_counter("client.damage_found"), damage_count);
}

// The leader encodes the replies to a batch of queries in parallel, so the
// reply to a later commit overtakes some of them.
TEST(LookupTest, LookupDuringCloseIncludesOwnWrite) {
  constexpr uint64_t kWriteCount = 900;
  ClusterOptions options{.block_server_count = 1};
  options.simulation.process.max_scheduling_delay = 1ms;
  options.metadata_server.min_parallel_query_count = 1;
  Scenario scenario(options);
  Node& node = *scenario.clients[0];
  const OpenFile created = scenario.start_frame(node, /*length=*/8);
  ASSERT_FALSE(scenario.close_file(node, created).has_error());
  const OpenMode mode{.is_writable = true};
  const uint64_t repeated_count = get_counter("client.lookup_repeated");

  for (uint64_t index = 1; index <= kWriteCount; ++index) {
    OpenFile file =
        scenario.cluster
            .run_task(node, node.client->open_file(created.inode_id, mode))
            .get_value();
    scenario.cluster.run_task(node, node.client->write(file, 8 * index, 8))
        .get_value();
    const uint64_t mutation_count = get_counter("client.mutation");
    const auto closed = scenario.simulation.start_task(
        *node.process, node.client->close_file(file));
    ASSERT_TRUE(scenario.cluster.wait_until(
        [&] { return get_counter("client.mutation") > mutation_count; }, 1s));
    scenario.simulation.advance_clock(index * 12ms / kWriteCount);
    ASSERT_EQ(scenario.look_up(node, node.name).get_value().size(),
              8 * (index + 1));
    ASSERT_TRUE(
        scenario.cluster.wait_until([&] { return closed->has_value(); }, 1s));
  }
  EXPECT_EQ(scenario.finish_run(), "");
  EXPECT_GT(get_counter("client.lookup_repeated"), repeated_count);
}

// The readahead budget is 1 MiB, and idle handles have fetched all of it.
TEST(ReadaheadTest, IdleHandlesYieldTheBudget) {
  constexpr uint64_t kReadSize = kChecksumBlockSize;
  // The last of these reads starts readahead.
  constexpr uint64_t kPrefixLength = 4 * kReadSize;
  ClusterOptions options{.block_server_count = 1};
  options.arena_size = 4 * kMiB;
  options.mount.memory_limit = 8 * kMiB;
  Scenario scenario(options);
  Node& reader = *scenario.clients[1];
  std::deque<OpenFile> files;
  const auto read_block = [&](uint64_t offset) {
    return scenario.cluster.run_task(
        reader, reader.client->read(files.back(), offset, kReadSize));
  };
  const auto open_and_read_prefix = [&](const std::string& name) {
    const InodeId inode_id{
        scenario.look_up(reader, name).get_value().inode_id()};
    files.push_back(
        scenario.cluster
            .run_task(reader, reader.client->open_file(inode_id, {}))
            .get_value());
    for (uint64_t offset = 0; offset < kPrefixLength; offset += kReadSize) {
      EXPECT_FALSE(read_block(offset).has_error());
    }
  };
  for (const char* name : {"idle", "active"}) {
    ASSERT_FALSE(
        scenario.publish(*scenario.clients[0], name, kMiB).has_error());
  }
  for (int index = 0; index < 20; ++index) open_and_read_prefix("idle");
  scenario.simulation.advance_clock(1s);
  open_and_read_prefix("active");
  scenario.simulation.advance_clock(1s);

  scenario.block_links(reader, scenario.block_servers);
  EXPECT_FALSE(read_block(kPrefixLength + 4 * kReadSize).has_error());
  scenario.simulation.get_network().heal();
  for (const OpenFile& file : files) {
    EXPECT_FALSE(scenario.close_file(reader, file).has_error());
  }
  EXPECT_EQ(scenario.finish_run(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReadRegressionTest,
                         testing::ValuesIn(get_test_seeds(10)));

}  // namespace
}  // namespace arenafs
