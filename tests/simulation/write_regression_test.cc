// Scripted cases in which accepted writes or a lock wait must make progress.
#include <gtest/gtest.h>

#include "base/counter.h"
#include "metadata/state.h"
#include "protocol/extent_format.h"
#include "tests/simulation/scenario.h"

namespace arenafs {
namespace {

// The membership lease is shorter than kMaxServerWait, and than the grace
// period of a replaced file.
constexpr TimerConfig kShortLeaseTimers{.membership_renewal = 500ms,
                                        .membership_lease = 1500ms,
                                        .cache_lease = 250ms};
// Exceeds one arena of the default ClusterOptions, and fits in two.
constexpr uint64_t kTwoArenaLength = 1536 * kKiB;

// Checks that `reader` finds exactly the last write of `file` under `name`.
void expect_last_write(Scenario& scenario, Node& reader,
                       const std::string& name, const OpenFile& file) {
  const Content expected(
      Run{.write_id = file.last_write->id, .length = file.last_write->length});
  const Result<Content> data = scenario.read(reader, name);
  ASSERT_FALSE(data.has_error()) << data.get_error().message;
  EXPECT_TRUE(data.get_value().has_same_bytes(expected))
      << "name=" << name << " data=" << data.get_value().to_string();
}

class WriteRegressionTest : public testing::TestWithParam<uint64_t> {
 protected:
  ClusterOptions options_{.simulation = {.seed = GetParam()},
                          .block_server_count = 1};
};

// The first extent reserves the only arena, and its upload fails while the
// uploader waits for the space of the second extent.
TEST_P(WriteRegressionTest, FailedUploadReleasesLastFreeSpace) {
  options_.arenas_per_lun = 1;
  Scenario scenario(options_);
  Node& writer = *scenario.clients[0];
  const uint64_t resent_count = get_counter("client.extent_resent");
  scenario.block_links(writer, scenario.block_servers);
  const OpenFile file = scenario.start_frame(writer, kTwoArenaLength);
  scenario.simulation.advance_clock(4s);
  scenario.simulation.get_network().heal();

  const Result<void> closed = scenario.close_file(writer, file);
  ASSERT_TRUE(closed.has_error());
  EXPECT_EQ(closed.get_error().code, ErrorCode::kNoSpace)
      << closed.get_error().message;
  EXPECT_GT(get_counter("client.extent_resent"), resent_count);
  EXPECT_EQ(scenario.finish_run(), "");
}

// The first write exceeds both the write budget (3/8 of memory_limit) and the
// array's capacity. The second waits for memory until the log is dropped.
TEST_P(WriteRegressionTest, WriteWaitingForMemoryFailsOnFullArray) {
  constexpr uint64_t kPendingLength = 6 * kMiB;
  options_.arena_size = 5 * kMiB;
  options_.arenas_per_lun = 1;
  options_.mount.memory_limit = 8 * kMiB;
  Scenario scenario(options_);
  Node& writer = *scenario.clients[0];
  scenario.block_links(writer, scenario.block_servers);
  OpenFile file = scenario.start_frame(writer, kBlockSize);
  const uint64_t waited_count = get_counter("client.write_memory_exhausted");
  // Both pass the check for free space before the first one is uploaded.
  scenario.simulation.start_task(*writer.process,
                                 writer.client->write(file, 0, kPendingLength));
  const auto written = scenario.simulation.start_task(
      *writer.process, writer.client->write(file, kPendingLength, kBlockSize));
  scenario.simulation.advance_clock(20ms);
  ASSERT_GT(get_counter("client.write_memory_exhausted"), waited_count);
  ASSERT_FALSE(written->has_value());
  const uint64_t failed_count = get_counter("client.write_lease_failed");
  scenario.simulation.get_network().heal();

  ASSERT_TRUE(scenario.cluster.wait_until(
      [&] { return get_counter("client.write_lease_failed") > failed_count; },
      10s));
  ASSERT_TRUE(
      scenario.cluster.wait_until([&] { return written->has_value(); }, 50ms));
  EXPECT_TRUE((*written)->has_error(ErrorCode::kNoSpace));
  EXPECT_TRUE(scenario.close_file(writer, file).has_error(ErrorCode::kNoSpace));
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(WriteRegressionTest, WriteLeaseSurvivesWaitForReclaim) {
  options_.arenas_per_lun = 2;
  options_.timers = kShortLeaseTimers;
  Scenario scenario(options_);
  Node& holder = *scenario.clients[0];
  Node& contender = *scenario.clients[1];
  const uint64_t arena_capacity = get_data_capacity(options_.arena_size);
  ASSERT_FALSE(scenario.publish(holder, "old", arena_capacity).has_error());
  ASSERT_FALSE(scenario.publish(holder, "new", /*length=*/0).has_error());
  ASSERT_FALSE(scenario.cluster
                   .run_task(holder, holder.client->rename_entry(
                                         {.name = "new"}, {.name = "old"},
                                         /*no_replace=*/false,
                                         /*exchange=*/false))
                   .has_error());
  // The end of this file needs the arena of the replaced file.
  const OpenFile file = scenario.start_frame(holder, kTwoArenaLength);

  const Duration start_time = scenario.simulation.get_time();
  EXPECT_FALSE(
      scenario.cluster
          .run_task(contender, contender.client->set_attributes(
                                   file.inode_id, kTwoArenaLength, nullptr))
          .has_error());
  EXPECT_GT(scenario.simulation.get_time() - start_time,
            options_.timers.membership_lease);
  ASSERT_EQ(scenario.checkers.log.get_revocation_count(), 0U);
  EXPECT_FALSE(scenario.close_file(holder, file).has_error());
  expect_last_write(scenario, contender, holder.name, file);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(WriteRegressionTest, LockWaitOutlastsOperationTimeoutWithShortLease) {
  options_.timers = kShortLeaseTimers;
  options_.timers.operation_timeout = 5s;
  Scenario scenario(options_);
  Cluster& cluster = scenario.cluster;
  Node& holder = *scenario.clients[0];
  Node& waiter = *scenario.clients[1];
  OpenFile holder_file = scenario.start_frame(holder);
  OpenFile waiter_file =
      cluster
          .run_task(waiter, waiter.client->open_file(holder_file.inode_id, {}))
          .get_value();
  proto::FileLock lock;
  lock.set_type(proto::FileLock::EXCLUSIVE);
  ASSERT_FALSE(
      cluster.run_task(holder, holder.client->set_lock(holder_file, lock, 0s))
          .has_error());

  const auto locked = scenario.simulation.start_task(
      *waiter.process, waiter.client->set_lock(waiter_file, lock, 100s));
  scenario.simulation.advance_clock(2 * options_.timers.operation_timeout);
  ASSERT_FALSE(locked->has_value())
      << scenario.checkers.violations.get_first_message();
  ASSERT_FALSE(scenario.close_file(holder, holder_file).has_error());
  ASSERT_TRUE(cluster.wait_until([&] { return locked->has_value(); }, 1s));
  EXPECT_FALSE((*locked)->has_error());
  EXPECT_FALSE(scenario.close_file(waiter, waiter_file).has_error());
  EXPECT_EQ(scenario.finish_run(), "");
}

// Every write request succeeds: the first ones before the power loss, and the
// last one after the restart. Only the flush can detect the lost data.
TEST_P(WriteRegressionTest, FlushAfterBlockServerRestartResendsData) {
  options_.arena_size = 4 * kMiB;
  options_.timers.commit_interval = 30s;
  Scenario scenario(options_);
  Node& writer = *scenario.clients[0];
  Node& server = *scenario.block_servers[0];
  const OpenFile file = scenario.start_frame(writer, kMiB + kBlockSize);
  scenario.simulation.advance_clock(100ms);
  scenario.simulation.get_network().reset_connections(server.name);
  scenario.simulation.lose_power(server.name);
  scenario.cluster.start_node(server);
  scenario.simulation.advance_clock(2s);

  const uint64_t resent_count = get_counter("client.extent_resent");
  const uint64_t refused_count = get_counter("block.flush_after_restart");
  EXPECT_FALSE(scenario.close_file(writer, file).has_error());
  EXPECT_EQ(get_counter("client.extent_resent"), resent_count + 1);
  EXPECT_EQ(get_counter("block.flush_after_restart"), refused_count + 1);
  expect_last_write(scenario, *scenario.clients[1], writer.name, file);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(WriteRegressionTest, LastWriteFlushesTheUnacknowledgedOnes) {
  options_.arena_size = 4 * kMiB;
  Scenario scenario(options_);
  Node& server = *scenario.block_servers[0];
  scenario.simulation.get_network().limit_bandwidth(server.name, 50 * kMiB);
  const uint64_t flush_count = get_counter("client.separate_flush");
  ASSERT_FALSE(scenario.publish(*scenario.clients[0], "frame", 7 * kMiB / 2)
                   .has_error());
  EXPECT_EQ(get_counter("client.separate_flush"), flush_count);
  scenario.simulation.lose_power(server.name);
  scenario.cluster.start_node(server);
  EXPECT_EQ(scenario.finish_run(), "");
}

// The disk completes concurrent writes in any order.
TEST_P(WriteRegressionTest, WriteThatTheFlushOvertakesIsFlushedAgain) {
  options_.arena_size = 4 * kMiB;
  Scenario scenario(options_);
  Node& server = *scenario.block_servers[0];
  scenario.simulation.get_disk(server.name).get_options().max_latency = 50ms;
  const uint64_t flush_count = get_counter("client.separate_flush");
  for (int index = 0; get_counter("client.separate_flush") == flush_count;
       ++index) {
    ASSERT_LT(index, 30);
    ASSERT_FALSE(
        scenario
            .publish(*scenario.clients[0], std::to_string(index), 3 * kMiB / 2)
            .has_error());
  }
  scenario.simulation.lose_power(server.name);
  scenario.cluster.start_node(server);
  EXPECT_EQ(scenario.finish_run(), "");
}

// The extent's last write is small and overtakes the others, so it cannot flush
// them.
TEST_P(WriteRegressionTest, ExtentOfOverlappingWritesSurvivesPowerLoss) {
  options_.arena_size = 4 * kMiB;
  Scenario scenario(options_);
  Node& writer = *scenario.clients[0];
  Node& server = *scenario.block_servers[0];
  ASSERT_FALSE(
      scenario.publish(writer, "frame", 3 * kMiB + kBlockSize).has_error());
  scenario.simulation.lose_power(server.name);
  scenario.cluster.start_node(server);
  EXPECT_EQ(scenario.finish_run(), "");
}

Task<void> write_stream(RecordedClient& client, std::string name,
                        uint64_t length) {
  constexpr uint64_t kWriteSize = 512 * kKiB;
  Result<OpenFile> file =
      co_await create_and_write(client, std::move(name), kWriteSize);
  for (uint64_t offset = kWriteSize; offset < length; offset += kWriteSize) {
    const Result<void> written =
        co_await client.write(file.get_value(), offset, kWriteSize);
    EXPECT_FALSE(written.has_error());
  }
  const Result<void> closed = co_await client.close_file(file.get_value());
  EXPECT_FALSE(closed.has_error());
}

// Four streams keep a write budget of 12 MiB exhausted.
TEST(WriteBudgetTest, ExhaustionKeepsExtentsLong) {
  constexpr uint64_t kStreamLength = 48 * kMiB;
  ClusterOptions options{.block_server_count = 1};
  options.arena_size = 64 * kMiB;
  options.mount.memory_limit = 32 * kMiB;
  Scenario scenario(options);
  scenario.simulation.get_disk(scenario.block_servers[0]->name)
      .get_options()
      .max_latency = 10ms;
  Node& writer = *scenario.clients[0];
  const uint64_t exhausted_count = get_counter("client.write_memory_exhausted");
  uint64_t finished_count = 0;
  const auto run_stream = [&](std::string name) -> Task<void> {
    co_await write_stream(*writer.client, std::move(name), kStreamLength);
    ++finished_count;
  };
  for (const char* name : {"a", "b", "c", "d"})
    writer.process->spawn(run_stream(name));
  ASSERT_TRUE(scenario.cluster.poll_until([&] { return finished_count == 4; }));
  EXPECT_GT(get_counter("client.write_memory_exhausted"), exhausted_count);
  EXPECT_LE(scenario.checkers.array.get_referenced_extents().size(),
            4 * kStreamLength / (8 * kMiB));
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST(WritePlacementTest, SlowBlockServerReceivesFewerExtents) {
  constexpr int kFileCount = 16;
  ClusterOptions options{.client_count = 1};
  options.arena_size = 256 * kMiB;
  Scenario scenario(options);
  // Both LUNs must be registered before the first grant.
  scenario.simulation.advance_clock(2s);
  DiskOptions& disk =
      scenario.simulation.get_disk(scenario.block_servers[0]->name)
          .get_options();
  disk.min_latency = disk.max_latency = 100ms;
  Node& writer = *scenario.clients[0];
  int finished_count = 0;
  const auto write_file = [&](int index) -> Task<void> {
    co_await write_stream(*writer.client, std::to_string(index),
                          kMaxExtentDataLength);
    ++finished_count;
  };
  for (int index = 0; index < kFileCount; ++index) {
    writer.process->spawn(write_file(index));
    scenario.simulation.advance_clock(10ms);
  }
  ASSERT_TRUE(scenario.cluster.poll_until(
      [&] { return finished_count == kFileCount; }));
  std::map<LunId, uint64_t> stored_sizes;
  for (const auto& [address, length] :
       scenario.checkers.array.get_referenced_extents()) {
    stored_sizes[get_lun_id(address)] += length;
  }
  EXPECT_GT(stored_sizes[LunId{0}], 0);
  EXPECT_GT(stored_sizes[LunId{1}], stored_sizes[LunId{0}] * 3 / 2);
}

TEST_P(WriteRegressionTest, LeaveCommitsPendingWritesOfEveryFile) {
  Scenario scenario(options_);
  Node& writer = *scenario.clients[0];
  std::map<std::string, OpenFile> files;
  for (const char* name : {"first", "second"}) {
    files[name] = scenario.cluster
                      .run_task(writer, create_and_write(*writer.client, name,
                                                         kFrameLength))
                      .get_value();
    ASSERT_FALSE(files[name].last_write->is_committed());
  }
  Client& client = writer.client->get_client();
  const Generation generation = client.get_generation();

  ASSERT_FALSE(scenario.cluster.run_task(writer, client.leave()).has_error());
  writer.process->crash();
  EXPECT_TRUE(scenario.checkers.log.find_fence_time(generation).has_value());
  for (const auto& [name, file] : files) {
    expect_last_write(scenario, *scenario.clients[1], name, file);
  }
  scenario.cluster.start_node(writer);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(WriteRegressionTest, LeaveFailsIfPendingWritesCannotCommit) {
  Scenario scenario(options_);
  Node& writer = *scenario.clients[0];
  scenario.block_links(writer, scenario.block_servers);
  const OpenFile file = scenario.start_frame(writer);

  EXPECT_TRUE(
      scenario.cluster.run_task(writer, writer.client->get_client().leave())
          .has_error(ErrorCode::kTimeout));
  EXPECT_FALSE(file.last_write->is_committed());
  writer.process->crash();
  scenario.simulation.get_network().heal();
  scenario.cluster.start_node(writer);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(WriteRegressionTest,
       AppendFollowsATruncationThatOvertookTheCreateReply) {
  Scenario scenario(options_);
  Simulation& simulation = scenario.simulation;
  Node& creator = *scenario.clients[0];
  Node& holder = *scenario.clients[1];
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(scenario.look_up(holder, "frame").has_error());
    simulation.advance_clock(100ms);
  }
  // Both replies wait for the recall of the absent name. That of the create
  // then passes through a batch, so the other overtakes it.
  holder.process->pause();
  const auto creation = simulation.start_task(
      *creator.process, creator.client->create_file({.name = "frame"}));
  simulation.advance_clock(50ms);
  const InodeId inode_id = scenario.checkers.log.get_reference_state()
                               .get_state()
                               ->globals.last_inode_id;
  const auto truncation = simulation.start_task(
      *creator.process,
      creator.client->set_attributes(inode_id, kBlockSize, nullptr));
  simulation.advance_clock(50ms);
  ASSERT_FALSE(creation->has_value());
  holder.process->resume();

  ASSERT_TRUE(scenario.cluster.wait_until(
      [&] { return creation->has_value() && truncation->has_value(); }, 10s));
  ASSERT_FALSE((*truncation)->has_error());
  OpenFile file = (*creation)->get_value();
  EXPECT_FALSE(scenario.cluster
                   .run_task(creator, creator.client->write(file, std::nullopt,
                                                            kBlockSize))
                   .has_error());
  EXPECT_FALSE(scenario.close_file(creator, file).has_error());
  EXPECT_EQ(scenario.finish_run(), "");
}

// The kernel repeats an open after ESTALE, which would create a second file.
TEST_P(WriteRegressionTest, CreateThatSpansSessionsSurvivesUnlinkOfItsFile) {
  Scenario scenario(options_);
  Simulation& simulation = scenario.simulation;
  Node& creator = *scenario.clients[0];
  Node& remover = *scenario.clients[1];
  simulation.advance_clock(1s);
  scenario.block_links(creator, scenario.replicas);
  const auto creation = simulation.start_task(
      *creator.process, creator.client->create_file({.name = "frame"}));
  simulation.advance_clock(10ms);
  Node& old_leader = *scenario.cluster.find_leader();
  old_leader.process->crash();
  simulation.advance_clock(1s);
  ASSERT_NE(scenario.cluster.find_leader(), nullptr);

  // The creator starts its next session before the create is applied, and gets
  // the reply after the leader has asked who has the file open.
  for (const Node* replica : scenario.replicas)
    simulation.get_disk(replica->name).stall();
  simulation.get_network().heal();
  simulation.advance_clock(800ms);
  creator.process->pause();
  for (const Node* replica : scenario.replicas)
    simulation.get_disk(replica->name).resume();
  simulation.advance_clock(100ms);
  ASSERT_FALSE(
      scenario.cluster
          .run_task(remover, remover.client->remove_entry(
                                 {.name = "frame"}, /*is_directory=*/false))
          .has_error());
  simulation.advance_clock(500ms);
  const uint64_t refusal_count = get_counter("metadata_server.open_refused");
  creator.process->resume();

  ASSERT_TRUE(
      scenario.cluster.wait_until([&] { return creation->has_value(); }, 10s));
  EXPECT_GT(get_counter("metadata_server.open_refused"), refusal_count);
  ASSERT_FALSE((*creation)->has_error()) << (*creation)->get_error().message;
  OpenFile file = (*creation)->get_value();
  EXPECT_FALSE(
      scenario.cluster
          .run_task(creator, creator.client->write(file, 0, kFrameLength))
          .has_error());
  EXPECT_FALSE(scenario.close_file(creator, file).has_error());
  scenario.cluster.start_node(old_leader);
  EXPECT_EQ(scenario.finish_run(), "");
}

// The creator's next session cannot list the inode, because the reply to the
// create was lost.
void check_unlink_before_create_reply(const ClusterOptions& options,
                                      bool is_writable) {
  Scenario scenario(options);
  Simulation& simulation = scenario.simulation;
  Node& creator = *scenario.clients[0];
  Node& remover = *scenario.clients[1];
  simulation.advance_clock(1s);
  for (const Node* replica : scenario.replicas)
    simulation.get_disk(replica->name).stall();
  const auto creation = simulation.start_task(
      *creator.process,
      creator.client->create_file({.name = "frame"}, is_writable));
  simulation.advance_clock(10ms);
  scenario.block_links(creator, scenario.replicas);
  for (const Node* replica : scenario.replicas) {
    scenario.block_links(*replica, {&creator});
    simulation.get_disk(replica->name).resume();
  }
  simulation.advance_clock(100ms);
  Node& old_leader = *scenario.cluster.find_leader();
  simulation.get_network().reset_connections(old_leader.name);
  old_leader.process->crash();
  ASSERT_FALSE(
      scenario.cluster
          .run_task(remover, remover.client->remove_entry(
                                 {.name = "frame"}, /*is_directory=*/false))
          .has_error());
  simulation.advance_clock(200ms);
  ASSERT_FALSE(creation->has_value());

  // The session starts while the retry of the create waits for the disks.
  for (const Node* replica : scenario.replicas)
    simulation.get_disk(replica->name).stall();
  simulation.get_network().heal();
  simulation.advance_clock(800ms);
  for (const Node* replica : scenario.replicas)
    simulation.get_disk(replica->name).resume();
  ASSERT_TRUE(
      scenario.cluster.wait_until([&] { return creation->has_value(); }, 10s));
  ASSERT_FALSE((*creation)->has_error()) << (*creation)->get_error().message;
  simulation.advance_clock(1s);

  OpenFile file = (*creation)->get_value();
  if (is_writable) {
    EXPECT_FALSE(
        scenario.cluster
            .run_task(creator, creator.client->write(file, 0, kFrameLength))
            .has_error());
  }
  EXPECT_FALSE(
      scenario.cluster
          .run_task(creator, creator.client->read(file, 0, kFrameLength))
          .has_error());
  EXPECT_FALSE(scenario.close_file(creator, file).has_error());
  scenario.cluster.start_node(old_leader);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(WriteRegressionTest, UnlinkedFileIsNotReclaimedBeforeCreateReply) {
  check_unlink_before_create_reply(options_, /*is_writable=*/true);
}

TEST_P(WriteRegressionTest,
       UnlinkedFileIsNotReclaimedBeforeReadOnlyCreateReply) {
  check_unlink_before_create_reply(options_, /*is_writable=*/false);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WriteRegressionTest,
                         testing::ValuesIn(get_test_seeds(10)));

}  // namespace
}  // namespace arenafs
