#include "base/store_epoch.h"

#include "block_server/records/witness_calls.h"

namespace arenafs::block {
namespace {

const Principal kAdministrator{Role::kAdministrator, "administrator"};

TestCluster::CallResult reserve_epoch(TestCluster& cluster,
                                      uint64_t store_epoch) {
  proto::BlockRequest request;
  request.set_reserve_store_epoch(store_epoch);
  return cluster.run_call(request, {}, kAdministrator);
}

TestCluster::CallResult adopt_lun(TestCluster& cluster, uint32_t lun_id) {
  proto::BlockRequest request;
  request.set_adopt_lun_id(lun_id);
  return cluster.run_call(request, {}, kAdministrator);
}

// The scripted store stays in store epoch 0, like a surviving old store.
TEST(StoreEpochTest, ReservationEndsTheOldStoreDurably) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  ASSERT_THAT(reserve_epoch(cluster, 1), Succeeds());

  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_THAT(cluster.write_block(grant, 0, 'b'),
                FailsWith(ErrorCode::kUnavailable, "closed"));
    EXPECT_FALSE(raise_witness(cluster, {7, {UINT64_MAX, 1}}));
    EXPECT_EQ(read_witness(cluster).claimed_term(), get_epoch_base(1));
    EXPECT_THAT(reserve_epoch(cluster, 1),
                FailsWith(ErrorCode::kFailedPrecondition, "after 1"));
    ASSERT_THAT(cluster.start_server(), Succeeds());
    cluster.simulation.advance_clock(5s);
    EXPECT_EQ(cluster.get_status().open_lun_ids_size(), 0);
  }
  EXPECT_EQ(cluster.read_medium(kArenaAddress), make_block('a'));
}

TEST(StoreEpochTest, AdoptionWaitsForAWriteOfTheOldEpoch) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  const auto write = start_slow_write(cluster, grant, 20s);
  ASSERT_THAT(reserve_epoch(cluster, 1), Succeeds());
  EXPECT_THAT(adopt_lun(cluster, 0),
              FailsWith(ErrorCode::kUnavailable, "still has requests"));
  EXPECT_EQ(cluster.get_status().lun_epochs(0).adopted_epoch(), 0);

  cluster.finish_call(write).get_value();
  ASSERT_THAT(adopt_lun(cluster, 0), Succeeds());
  ASSERT_THAT(cluster.start_server(), Succeeds());
  cluster.simulation.advance_clock(5s);
  const proto::BlockServerStatus status = cluster.get_status();
  EXPECT_EQ(status.lun_epochs(0).adopted_epoch(), 1);
  EXPECT_EQ(status.lun_epochs(1).adopted_epoch(), 0);
  EXPECT_EQ(status.open_lun_ids_size(), 0);
}

TEST(StoreEpochTest, RefusedAndRedundantRequestsKeepTheLunsOpen) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  proto::BlockRequest request;
  request.set_reserve_store_epoch(1);
  EXPECT_THAT(cluster.run_call(request),
              FailsWith(ErrorCode::kAccessDenied, "may not send"));
  EXPECT_THAT(reserve_epoch(cluster, kMaxStoreEpoch + 1),
              FailsWith(ErrorCode::kFailedPrecondition, "cannot reserve"));
  EXPECT_THAT(adopt_lun(cluster, 0), Succeeds());
  EXPECT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
}

}  // namespace
}  // namespace arenafs::block
