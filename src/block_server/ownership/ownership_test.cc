#include <gtest/gtest-spi.h>

// A LUN that changes its server, while the store tells this server nothing.
#include <absl/functional/function_ref.h>

#include "block_server/records/witness_calls.h"
#include "protocol/extent_format.h"

namespace arenafs::block {
namespace {

// Writes the owner record of LUN 0 as the server on another host would.
void record_other_owner(TestCluster& cluster) {
  proto::LunOwner owner;
  owner.set_uuid(cluster.store.luns[0].uuid());
  owner.set_server_name("other");
  owner.set_server_address("other:1");
  cluster.get_file().write(kOwnerOffset, encode_record(owner).get_value());
}

std::string read_progress_records(TestCluster& cluster) {
  return cluster.read_medium(get_progress_offset(0)) +
         cluster.read_medium(get_progress_offset(1));
}

TestCluster::PendingCall start_raise(TestCluster& cluster, uint64_t term) {
  proto::BlockRequest request;
  request.mutable_raise_watermark()->set_claimed_term(term);
  return cluster.start_call(request, {}, {Role::kMetadataServer, "replica"});
}

Task<bool> stop_server(BlockServer& server) {
  co_await server.stop();
  co_return true;
}

TEST(OwnershipTest, ResumedServerWritesNothingThatWasQueuedDuringItsPause) {
  for (const uint64_t seed : get_test_seeds(/*default_seed_count=*/20)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestCluster cluster(seed);
    const proto::Grant grant = cluster.start_with_grant();
    ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
    ASSERT_THAT(cluster.finish_call(start_raise(cluster, 1)), Succeeds());
    cluster.simulation.advance_clock(seed * 50ms);
    cluster.server_process->pause();
    const auto write = cluster.start_write(grant, 0, 'b');
    const auto raise = start_raise(cluster, 2);
    cluster.store.is_leader = false;
    cluster.simulation.advance_clock(3s);
    record_other_owner(cluster);
    const std::string expected_records = read_progress_records(cluster);

    cluster.server_process->resume();
    EXPECT_THAT(cluster.finish_call(write),
                FailsWith(ErrorCode::kUnavailable, "another block server"));
    std::ignore = cluster.finish_call(raise);
    EXPECT_EQ(cluster.read_medium(kArenaAddress), make_block('a'));
    EXPECT_EQ(read_progress_records(cluster), expected_records);
  }
}

TEST(OwnershipTest, PauseAloneFailsNoRequest) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  cluster.server_process->pause();
  const auto write = cluster.start_write(grant, 0, 'b');
  cluster.store.is_leader = false;
  cluster.simulation.advance_clock(10s);
  cluster.server_process->resume();
  EXPECT_THAT(cluster.finish_call(write), Succeeds());
}

TEST(OwnershipTest, ServerWithoutStoreNoticesAnotherOwnerWithinOneSecond) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  cluster.store.is_leader = false;
  record_other_owner(cluster);
  cluster.simulation.advance_clock(1s);
  EXPECT_THAT(cluster.write_block(grant, 0, 'b'),
              FailsWith(ErrorCode::kUnavailable, "another block server"));
}

TEST(OwnershipTest, ForeignLunIsWrittenOnlyAfterRegistrationAndTakeoverDelay) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.finish_call(start_raise(cluster, 1)), Succeeds());
  cluster.server_process->crash();
  cluster.config.block_servers[0].luns.pop_back();
  record_other_owner(cluster);
  const std::string expected_records = read_progress_records(cluster);
  cluster.store.is_leader = false;
  ASSERT_THAT(cluster.start_server(), Succeeds());
  for (const uint64_t term : {1, 2}) {
    EXPECT_THAT(cluster.finish_call(start_raise(cluster, term)), Succeeds());
  }
  cluster.simulation.advance_clock(200ms);
  EXPECT_EQ(read_progress_records(cluster), expected_records);

  cluster.store.is_leader = true;
  cluster.simulation.advance_clock(2s);
  EXPECT_EQ(cluster.get_status().open_lun_ids_size(), 0);
  cluster.simulation.advance_clock(2s);
  EXPECT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  EXPECT_THAT(cluster.finish_call(start_raise(cluster, 2)), Succeeds());
}

TEST(OwnershipTest, InvalidRecordNeedsTheConfirmationOfTheStore) {
  for (const bool is_paused : {false, true}) {
    TestCluster cluster;
    const proto::Grant grant = cluster.start_with_grant();
    ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
    const std::string record = cluster.read_medium(kOwnerOffset);
    cluster.store.is_leader = false;
    cluster.get_file().flip_bit(kOwnerOffset + 100);
    if (is_paused) cluster.server_process->pause();
    cluster.simulation.advance_clock(3s);
    cluster.server_process->resume();
    EXPECT_THAT(cluster.write_block(grant, kBlockSize, 'b'),
                FailsWith(ErrorCode::kUnavailable, "has not confirmed"));
    EXPECT_THAT(cluster.finish_call(start_raise(cluster, 2)), Succeeds());

    cluster.store.is_leader = true;
    EXPECT_THAT(cluster.write_block(grant, kBlockSize, 'b'), Succeeds());
    cluster.simulation.advance_clock(1s);
    EXPECT_EQ(cluster.read_medium(kOwnerOffset), record);
  }
}

TEST(OwnershipTest, RebootedServerStoresTheWatermarkBeforeItRegisters) {
  TestCluster cluster;
  cluster.host = {.machine_id = 1, .boot_id = 1, .lock_id = 1};
  cluster.start_with_grant();
  cluster.store.is_leader = false;
  cluster.host.boot_id = 2;
  ASSERT_THAT(cluster.start_server(), Succeeds());
  EXPECT_THAT(cluster.finish_call(start_raise(cluster, 1)), Succeeds());
  cluster.store.is_leader = true;
  cluster.simulation.advance_clock(2s);
  EXPECT_EQ(cluster.get_status().open_lun_ids_size(), 0);
  cluster.simulation.advance_clock(2s);
  EXPECT_EQ(cluster.get_status().open_lun_ids_size(), 2);

  cluster.store.is_leader = false;
  cluster.host = {.machine_id = 2, .boot_id = 3, .lock_id = 1};
  ASSERT_THAT(cluster.start_server(), Succeeds());
  // This call may be the one that detects the broken connection.
  std::ignore = cluster.finish_call(start_raise(cluster, 1));
  EXPECT_TRUE(raise_witness(cluster, {.claimed_term = 2}));
}

TEST(OwnershipTest, ServerYieldsToACopyOfItsMachineAndFlushes) {
  TestCluster cluster;
  cluster.host = {.machine_id = 1, .boot_id = 1, .lock_id = 1};
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  cluster.store.is_leader = false;
  proto::LunOwner owner;
  decode_record(to_bytes(cluster.read_medium(kOwnerOffset)), owner).get_value();
  owner.mutable_host()->set_boot_id(2);
  cluster.get_file().write(kOwnerOffset, encode_record(owner).get_value());
  cluster.simulation.advance_clock(1s);
  EXPECT_TRUE(cluster.get_file().is_durable(kArenaAddress, kBlockSize));
  EXPECT_THAT(cluster.write_block(grant, kBlockSize, 'b'),
              FailsWith(ErrorCode::kUnavailable, "another block server"));
}

TEST(OwnershipTest, YieldingServerReportsOnlyAfterItsLastWrite) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  const auto write = start_slow_write(cluster, grant, 10s);
  proto::RegisterLun successor;
  successor.mutable_lun()->set_server_address("other:1");
  ASSERT_THAT(cluster.store.register_lun(successor), Succeeds());
  ASSERT_TRUE(cluster.simulation.wait_until(
      [&] { return cluster.store.luns[0].is_released(); }, 20s));
  EXPECT_EQ(cluster.read_medium(kArenaAddress), make_block('s'));
  EXPECT_TRUE(cluster.get_file().is_durable(kArenaAddress, kBlockSize));
}

TEST(OwnershipTest, ForeignLunWithoutARecentExtentStaysClosed) {
  TestCluster cluster;
  cluster.start_with_grant();
  cluster.server_process->crash();
  record_other_owner(cluster);
  const std::string record = cluster.read_medium(kOwnerOffset);
  proto::Extent& extent = *cluster.store.recent_extents.add_extents();
  extent.set_address(kArenaAddress);
  extent.set_data_length(1);
  ASSERT_THAT(cluster.start_server(), Succeeds());
  cluster.simulation.advance_clock(10s);
  const proto::BlockServerStatus status = cluster.get_status();
  EXPECT_THAT(status.open_lun_ids(), testing::ElementsAre(1));
  EXPECT_THAT(status.lun_healths(0).problem(),
              testing::HasSubstr("outdated copy"));
  EXPECT_EQ(cluster.read_medium(kOwnerOffset), record);
}

TEST(OwnershipTest, LossThatIsAcceptedDuringTheVerificationOpensTheLun) {
  for (Duration delay{}; delay < 500ms; delay += 10ms) {
    SCOPED_TRACE(fmt::format("delay={} ms", delay / 1ms));
    TestCluster cluster;
    cluster.start_with_grant();
    cluster.server_process->crash();
    proto::Extent& extent = *cluster.store.recent_extents.add_extents();
    extent.set_address(kArenaAddress);
    extent.set_data_length(1);
    cluster.disk.get_options() = {.min_latency = 20ms, .max_latency = 20ms};
    ASSERT_THAT(cluster.start_server(), Succeeds());
    cluster.simulation.advance_clock(delay);
    proto::BlockRequest request;
    request.mutable_inspect_lun()->set_accepts_missing_extents(true);
    ASSERT_THAT(
        cluster.run_call(request, {}, {Role::kAdministrator, "administrator"}),
        Succeeds());
    cluster.simulation.advance_clock(10s);
    ASSERT_EQ(cluster.get_status().open_lun_ids_size(), 2);
  }
}

// Restarts the server on a recent extent of zeros whose first byte is
// `first_byte`, and whose table entry is `damage(entry)`.
bool is_open_after_damage(char first_byte,
                          absl::FunctionRef<uint64_t(uint64_t)> damage) {
  TestCluster cluster;
  cluster.start_with_grant();
  cluster.server_process->crash();
  proto::Extent& extent = *cluster.store.recent_extents.add_extents();
  extent.set_address(kArenaAddress);
  extent.set_data_length(sizeof(uint64_t));
  extent.set_nonce(1);
  std::array<uint64_t, 2> stored{};
  const ChecksumTable table =
      compute_table_entries(ExtentFormat::kKeyed, extent.nonce(),
                            std::as_bytes(std::span(stored).first(1)));
  extent.set_root_checksum(compute_root_checksum(extent, table));
  stored = {static_cast<uint64_t>(first_byte), damage(table[0])};
  cluster.get_file().write(get_lun_offset(kArenaAddress),
                           Buffer::copy_from(std::as_bytes(std::span(stored))));
  EXPECT_THAT(cluster.start_server(), Succeeds());
  cluster.simulation.advance_clock(10s);
  return cluster.get_status().open_lun_ids_size() == 2;
}

TEST(OwnershipTest, DamagedTableOfARecentExtentClosesNoLun) {
  EXPECT_TRUE(is_open_after_damage(0, [](uint64_t entry) { return ~entry; }));
  EXPECT_TRUE(
      is_open_after_damage(1, [](uint64_t entry) { return entry ^ 4; }));
  EXPECT_TRUE(
      is_open_after_damage(1, [](uint64_t entry) { return entry ^ 0x10101; }));
  // An outdated copy can have these contents.
  EXPECT_FALSE(is_open_after_damage(1, [](uint64_t entry) { return ~entry; }));
  EXPECT_FALSE(is_open_after_damage(0, [](uint64_t) { return uint64_t{0}; }));
  EXPECT_FALSE(is_open_after_damage(0, [](uint64_t) {
    const std::array<std::byte, sizeof(uint64_t)> data{};
    return compute_table_entries(ExtentFormat::kKeyed, /*nonce=*/2, data)[0];
  }));
}

// The stored extent has two blocks and the nonce `stored_nonce`. The first byte
// of its data and the first entry of its table are damaged.
bool is_open_after_damage_of_first_block(uint64_t stored_nonce) {
  TestCluster cluster;
  cluster.start_with_grant();
  cluster.server_process->crash();
  std::vector<std::byte> data(2 * kChecksumBlockSize);
  proto::Extent& extent = *cluster.store.recent_extents.add_extents();
  extent.set_address(kArenaAddress);
  extent.set_data_length(data.size());
  extent.set_nonce(1);
  extent.set_root_checksum(compute_root_checksum(
      extent,
      compute_table_entries(ExtentFormat::kKeyed, extent.nonce(), data)));
  ChecksumTable table =
      compute_table_entries(ExtentFormat::kKeyed, stored_nonce, data);
  table[0] = ~table[0];
  data[0] = std::byte{1};
  cluster.get_file().write(kArenaAddress, Buffer::copy_from(data));
  cluster.get_file().write(kArenaAddress + data.size(),
                           Buffer::copy_from(std::as_bytes(std::span(table))));
  EXPECT_THAT(cluster.start_server(), Succeeds());
  cluster.simulation.advance_clock(10s);
  return cluster.get_status().open_lun_ids_size() == 2;
}

TEST(OwnershipTest, OneIntactBlockOfARecentExtentKeepsTheLunOpen) {
  EXPECT_TRUE(is_open_after_damage_of_first_block(/*stored_nonce=*/1));
  // An outdated copy, with the same data from an earlier extent.
  EXPECT_FALSE(is_open_after_damage_of_first_block(/*stored_nonce=*/2));
}

TEST(OwnershipTest, N372DamageOfEveryBlockAndItsEntryClosesTheLun) {
  const bool is_open =
      is_open_after_damage(1, [](uint64_t entry) { return entry ^ 0x1010101; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_open), "is_open");
}

TEST(OwnershipTest, ServerWithoutStoreReportsItAndStaysOpen) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  cluster.store.is_leader = false;
  cluster.simulation.advance_clock(20s);
  EXPECT_THAT(cluster.get_status().lun_healths(0).problem(),
              testing::HasSubstr("cannot follow"));
  EXPECT_THAT(cluster.write_block(grant, kBlockSize, 'b'), Succeeds());
  proto::BlockRequest probe;
  probe.set_probe_lun_id(0);
  EXPECT_FALSE(
      cluster.run_call(probe).get_value().message.has_backlog_idle_ms());
  const proto::Grant unseen_grant = cluster.store.open_grant(
      grant.generation(), kArenaAddress + kArenaSize, kArenaSize);
  EXPECT_THAT(cluster.write_block(unseen_grant, 0, 'c'),
              FailsWith(ErrorCode::kUnavailable, "log_index"));
  EXPECT_GT(cluster.run_call(probe).get_value().message.backlog_idle_ms(),
            2000);
  cluster.store.is_leader = true;
  cluster.simulation.advance_clock(5s);
  EXPECT_FALSE(
      cluster.run_call(probe).get_value().message.has_backlog_idle_ms());
  EXPECT_EQ(cluster.get_status().lun_healths(0).problem(), "");
}

TEST(OwnershipTest, StoppingServerReleasesLunOnlyAfterItsLastWrite) {
  for (const Duration latency : {Duration(1s), Duration(10s)}) {
    TestCluster cluster;
    const proto::Grant grant = cluster.start_with_grant();
    const auto write = start_slow_write(cluster, grant, latency);
    cluster.simulation.start_task(*cluster.server_process,
                                  stop_server(*cluster.server));
    cluster.simulation.advance_clock(500ms);
    EXPECT_THAT(cluster.write_block(grant, kBlockSize, 'b'),
                FailsWith(ErrorCode::kUnavailable, "stopping"));
    EXPECT_FALSE(cluster.store.luns[0].is_released());
    EXPECT_TRUE(cluster.store.luns[1].is_released());
    cluster.simulation.advance_clock(2s);
    EXPECT_EQ(cluster.store.luns[0].is_released(), latency < kMaxServerWait);
    EXPECT_EQ(cluster.get_file().is_durable(kArenaAddress, kBlockSize) &&
                  cluster.read_medium(kArenaAddress) == make_block('s'),
              latency < kMaxServerWait);
  }
}

}  // namespace
}  // namespace arenafs::block
