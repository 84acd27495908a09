#include "base/counter.h"
#include "block_server/test_cluster.h"

namespace arenafs::block {
namespace {

TEST(FencingTest, StaleWritesAreCountedAndChangeNoByte) {
  TestCluster cluster;
  const proto::Grant revoked = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(revoked, 0, 'a'), Succeeds());
  ASSERT_TRUE(
      cluster.wait_for_confirmation(cluster.store.revoke_grant(revoked)));
  // The same generation gets the same range under a new epoch.
  const proto::Grant grant =
      cluster.store.open_grant(revoked.generation(), kArenaAddress, kBlockSize);
  EXPECT_THAT(cluster.write_block(revoked, 0, 'b'),
              FailsWith(ErrorCode::kStaleGrant, "no open grant"));
  EXPECT_THAT(cluster.write_block(grant, kBlockSize, 'b'),
              FailsWith(ErrorCode::kStaleGrant, "no open grant"));
  proto::Grant foreign = grant;
  foreign.set_generation(cluster.store.add_member("mount"));
  EXPECT_THAT(cluster.write_block(foreign, 0, 'b'),
              FailsWith(ErrorCode::kStaleGrant, "no open grant"));

  ASSERT_TRUE(cluster.wait_for_confirmation(
      cluster.store.fence_generation(grant.generation())));
  EXPECT_THAT(cluster.write_block(grant, 0, 'b'),
              FailsWith(ErrorCode::kFenced, "fenced"));
  EXPECT_THAT(cluster.run_call(make_read(grant.generation(), kArenaAddress)),
              FailsWith(ErrorCode::kFenced, "fenced"));
  EXPECT_THAT(cluster.flush_lun(grant),
              FailsWith(ErrorCode::kFenced, "fenced"));
  EXPECT_EQ(cluster.get_status().rejected_write_count(), 4);
  EXPECT_EQ(cluster.read_medium(kArenaAddress), make_block('a'));
  EXPECT_EQ(cluster.read_medium(kArenaAddress + kBlockSize), make_block('\0'));
}

TEST(FencingTest, ConfirmationWaitsForWriteInFlightAndFlushesIt) {
  for (const uint64_t seed : get_test_seeds(/*default_seed_count=*/20)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestCluster cluster(seed);
    cluster.store.sends_complete_states = seed % 4 < 2;
    const proto::Grant grant = cluster.start_with_grant();
    const auto write = start_slow_write(cluster, grant, 10s);
    const uint64_t index =
        seed % 2 == 0 ? cluster.store.fence_generation(grant.generation())
                      : cluster.store.revoke_grant(grant);
    EXPECT_FALSE(cluster.wait_for_confirmation(index, 9s));
    EXPECT_GE(cluster.store.confirmed_indexes[1], index);

    ASSERT_TRUE(cluster.wait_for_confirmation(index));
    EXPECT_EQ(cluster.read_medium(kArenaAddress), make_block('s'));
    EXPECT_TRUE(cluster.get_file().is_durable(kArenaAddress, kBlockSize));
    EXPECT_THAT(cluster.finish_call(write), Succeeds());
  }
}

TEST(FencingTest, SlowWriteDelaysNeitherOtherConfirmationsNorLaterGrants) {
  TestCluster cluster;
  const proto::Grant slow = cluster.start_with_grant();
  const auto write = start_slow_write(cluster, slow, 30s);
  const uint64_t address = kArenaAddress + kArenaSize;
  const proto::Grant other =
      cluster.store.open_grant(slow.generation(), address, kArenaSize);
  ASSERT_THAT(cluster.write_block(other, 0, 'a'), Succeeds());
  EXPECT_TRUE(cluster.wait_for_confirmation(cluster.store.revoke_grant(other)));

  const uint64_t slow_index = cluster.store.revoke_grant(slow);
  const proto::Grant later =
      cluster.store.open_grant(slow.generation(), address, kArenaSize);
  EXPECT_THAT(cluster.write_block(later, 0, 'b'), Succeeds());
  EXPECT_FALSE(write->has_value());
  EXPECT_LT(cluster.store.confirmed_indexes[0], slow_index);
}

TEST(FencingTest, FenceRejectsWritesQueuedBehindStalledDisk) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  cluster.simulation.advance_clock(3s);
  cluster.disk.stall();
  std::vector<TestCluster::PendingCall> writes;
  for (uint64_t index = 0; index < 32; ++index) {
    writes.push_back(cluster.start_write(grant, index * kBlockSize, 'a'));
  }
  cluster.simulation.advance_clock(3s);
  // Writes take 3/4 of the LUN's 32 permits. Each of the two LUNs is also
  // reading its owner record and probing its queue.
  EXPECT_EQ(cluster.disk.get_pending_call_count(), 24 + 4);
  EXPECT_THAT(cluster.write_block(grant, 0, 'b'),
              FailsWith(ErrorCode::kUnavailable, "stalled"));
  const uint64_t index = cluster.store.fence_generation(grant.generation());
  EXPECT_FALSE(cluster.wait_for_confirmation(index));
  cluster.disk.resume();
  EXPECT_TRUE(cluster.wait_for_confirmation(index));
  for (const auto& write : writes) std::ignore = cluster.finish_call(write);
  EXPECT_EQ(cluster.get_status().rejected_write_count(), 8);
}

TEST(FencingTest, RolledBackDiskStaysClosedUntilItLearnsTheFence) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  const SimulatedDisk::Image image = cluster.disk.copy_image();
  cluster.server_process->crash();
  const uint64_t index = cluster.store.fence_generation(grant.generation());
  cluster.disk.restore_image(image);

  cluster.store.is_leader = false;
  ASSERT_THAT(cluster.start_server(), Succeeds());
  cluster.simulation.advance_clock(10s);
  EXPECT_THAT(cluster.write_block(grant, 0, 'b'),
              FailsWith(ErrorCode::kUnavailable, "closed"));
  cluster.store.is_leader = true;
  EXPECT_TRUE(cluster.wait_for_confirmation(index));
  EXPECT_THAT(cluster.write_block(grant, 0, 'b'),
              FailsWith(ErrorCode::kFenced, "fenced"));
}

TEST(FencingTest, OlderStateDoesNotLiftFence) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_TRUE(cluster.wait_for_confirmation(
      cluster.store.fence_generation(grant.generation())));
  const uint64_t ignored_count = get_counter("block.stale_changes_ignored");
  cluster.store.rollback_index = grant.epoch();
  cluster.simulation.advance_clock(5s);
  EXPECT_GT(get_counter("block.stale_changes_ignored"), ignored_count);
  EXPECT_THAT(cluster.write_block(grant, 0, 'a'),
              FailsWith(ErrorCode::kFenced, "fenced"));
}

TEST(FencingTest, ServesWithoutLeaderAndWaitsForUnknownEpoch) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  cluster.simulation.advance_clock(1s);
  cluster.simulation.get_network().partition("block", "store");
  cluster.simulation.advance_clock(60s);
  EXPECT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());

  const proto::Grant unknown = cluster.store.open_grant(
      grant.generation(), kArenaAddress + kArenaSize, kArenaSize);
  EXPECT_THAT(cluster.write_block(unknown, 0, 'a'),
              FailsWith(ErrorCode::kUnavailable, "needs log_index"));
  const auto write = cluster.start_write(unknown, 0, 'a');
  cluster.simulation.advance_clock(100ms);
  cluster.simulation.get_network().heal();
  EXPECT_THAT(cluster.finish_call(write), Succeeds());
  EXPECT_EQ(cluster.get_status().rejected_write_count(), 0);
}

TEST(FencingTest, SupersededIncarnationReopensOnlyAtItsOwnAddress) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  proto::RegisterLun registration;
  *registration.mutable_lun() = cluster.store.luns[0];
  const uint64_t delayed_incarnation =
      cluster.store.register_lun(registration).get_value().incarnation();
  cluster.simulation.advance_clock(5s);
  EXPECT_GT(
      cluster.write_block(grant, 0, 'a').get_value().message.incarnation(),
      delayed_incarnation);

  registration.mutable_lun()->set_server_address("elsewhere:1");
  ASSERT_THAT(cluster.store.register_lun(registration), Succeeds());
  cluster.simulation.advance_clock(30s);
  EXPECT_THAT(cluster.write_block(grant, 0, 'b'),
              FailsWith(ErrorCode::kUnavailable, "closed"));
  EXPECT_THAT(cluster.get_status().open_lun_ids(), testing::ElementsAre(1));
}

}  // namespace
}  // namespace arenafs::block
