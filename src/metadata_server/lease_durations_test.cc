// Successive leaders whose configuration files differ.
#include "metadata_server/testing/cluster_fixture.h"

namespace arenafs::metadata_server {
namespace {

constexpr TimerConfig kLongTimers{.membership_lease = 60s, .cache_lease = 30s};

class LeaseDurationsTest : public ClusterFixture {
 protected:
  LeaseDurationsTest() { restart_replicas(kLongTimers); }

  // Returns the time for which a create waits.
  Duration measure_create(TestMember& member, std::string_view name) {
    const Duration start_time = simulation_.get_time();
    create_file(member, name);
    return simulation_.get_time() - start_time;
  }
};

TEST_F(LeaseDurationsTest, LaterLeadersWaitForTheGrantedCacheLease) {
  TestMember& writer = add_member("writer");
  TestMember& reader = add_member("reader");
  ASSERT_GT(reader.cache_expiry, reader.process.get_time() + 20s);
  reader.process.pause();
  // The first of these leaders must not lower the record too early.
  restart_replicas({});
  simulation_.advance_clock(3s);
  restart_replicas({});
  create_file(writer, "frame");
  EXPECT_GT(reader.process.get_time(), reader.cache_expiry);
}

TEST_F(LeaseDurationsTest, SilentMemberIsFencedAfterTheGrantedMembershipLease) {
  add_member("silent").process.pause();
  restart_replicas({});
  simulation_.advance_clock(55s);
  EXPECT_EQ(count_members(proto::MemberStatus::LIVE), 1);
  simulation_.advance_clock(15s);
  EXPECT_EQ(count_members(proto::MemberStatus::LIVE), 0);
}

TEST_F(LeaseDurationsTest, FencedMemberKeepsItsLockForTheGrantedLease) {
  TestMember& holder = add_member("holder");
  TestMember& writer = add_member("writer");
  const uint64_t inode_id =
      create_file(holder, "frame").attributes().inode_id();
  ASSERT_FALSE(
      run_mutation(holder, "set_lock <inode_id: {} type: EXCLUSIVE>", inode_id)
          .has_error());
  const Duration start_time = simulation_.get_time();
  restart_replicas({});
  // The leader cannot know that the holder receives its shorter leases.
  simulation_.advance_clock(5s);
  holder.process.pause();
  while (
      run_mutation(writer, "set_lock <inode_id: {} type: EXCLUSIVE>", inode_id)
          .has_error()) {
    ASSERT_LT(simulation_.get_time() - start_time, 200s);
    simulation_.advance_clock(1s);
  }
  EXPECT_GT(simulation_.get_time() - start_time, 60s);
}

TEST_F(LeaseDurationsTest, RecordFallsAfterTheLongerLeasesHaveEnded) {
  TestMember& writer = add_member("writer");
  TestMember& reader = add_member("reader");
  restart_replicas({});
  simulation_.advance_clock(70s);
  reader.process.pause();
  restart_replicas({});
  EXPECT_LT(measure_create(writer, "frame"), 10s);
}

}  // namespace
}  // namespace arenafs::metadata_server
