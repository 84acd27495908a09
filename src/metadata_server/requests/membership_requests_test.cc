#include "metadata_server/testing/cluster_fixture.h"

namespace arenafs::metadata_server {
namespace {

using proto::MemberStatus;

class MembershipTest : public ClusterFixture {
 protected:
  std::vector<TestMember*> add_members(size_t count) {
    std::vector<TestMember*> members;
    for (size_t index = 0; index < count; ++index) {
      members.push_back(&add_member(fmt::format("node{}", index)));
    }
    return members;
  }

  TestResponse lock_file(TestMember& member, uint64_t inode_id) {
    return run_mutation(member, "set_lock <inode_id: {} type: EXCLUSIVE>",
                        inode_id);
  }

  // Returns the time until the file has no conflicting lock.
  Duration wait_for_lock(TestMember& member, uint64_t inode_id) {
    const Duration start_time = simulation_.get_time();
    while (run_query(member,
                     "test_lock <lock <inode_id: {} type: SHARED> wait: true>",
                     inode_id)
               .get_value()
               .query_result()
               .has_conflicting_lock()) {
      CHECK(simulation_.get_time() - start_time < 100s);
    }
    return simulation_.get_time() - start_time;
  }
};

TEST_F(MembershipTest, LeaderThatNoMountReachesHandsOverWithinTheirLeases) {
  const std::vector<TestMember*> members = add_members(3);
  const std::string leader_name = get_status().leader();
  for (const TestMember* member : members) {
    simulation_.get_network().partition(leader_name,
                                        member->process.get_machine_name());
  }
  simulation_.advance_clock(5s);
  const proto::ClusterStatus status = get_status();
  EXPECT_NE(status.leader(), leader_name);
  for (const TestMember* member : members) {
    EXPECT_GT(member->cache_expiry, member->process.get_time());
  }
  simulation_.advance_clock(20s);
  EXPECT_EQ(get_status().term(), status.term());
  EXPECT_EQ(count_members(MemberStatus::LIVE), members.size());
}

TEST_F(MembershipTest, LeaderStaysForDeadMountsAndForAMinorityOfMounts) {
  const std::vector<TestMember*> members = add_members(6);
  const proto::ClusterStatus status = get_status();
  for (size_t index = 0; index < 3; ++index) members[index]->process.crash();
  simulation_.get_network().partition(status.leader(),
                                      members[3]->process.get_machine_name());
  simulation_.advance_clock(20s);
  EXPECT_EQ(get_status().term(), status.term());
}

TEST_F(MembershipTest, LeaderStaysWhenItsLastMountLeavesBesideASearch) {
  TestMember& member = add_member("node");
  simulation_.advance_clock(10s);
  const proto::ClusterStatus status = get_status();
  auto& searcher = add_caller<TestCaller>(Role::kMount, "searcher");
  simulation_.get_network().partition(status.leader(), "searcher");
  simulation_.start_task(
      searcher.process,
      searcher.send_request(
          parse_text<proto::MetadataRequest>("get_status <>")));
  simulation_.advance_clock(1s);
  searcher.process.crash();
  ASSERT_FALSE(run_mutation(member, "leave <>").has_error());
  simulation_.advance_clock(10s);
  EXPECT_EQ(get_status().term(), status.term());
}

TEST_F(MembershipTest, ScrubRequestsAreBoundToRole) {
  TestMember& member = add_member("node");
  auto& scrubber = add_caller<TestCaller>(Role::kScrubber, "scrubber");
  const auto is_denied = HasErrorCode(ErrorCode::kAccessDenied);
  EXPECT_THAT(run_mutation(member, "scrub <start_pass <>>"), is_denied);
  EXPECT_THAT(call(member, "scrub <open_checkpoint <>>"), is_denied);
  EXPECT_THAT(call(member, "read_checkpoint <>"), is_denied);
  EXPECT_THAT(call(scrubber, "scrub <control <is_paused: true>>"), is_denied);
  EXPECT_FALSE(call(scrubber, "scrub <open_checkpoint <>>").has_error());
}

TEST_F(MembershipTest, RequestsAreBoundToRoleNameAndGeneration) {
  TestMember& member = add_member("node");
  TestMember& other = add_member("other");
  auto& scrubber = add_caller<TestCaller>(Role::kScrubber, "node");
  auto& block_server = add_caller<TestCaller>(Role::kBlockServer, "block");
  const auto is_denied = HasErrorCode(ErrorCode::kAccessDenied);

  for (TestCaller* caller :
       std::vector<TestCaller*>{&other, &scrubber, &block_server}) {
    EXPECT_THAT(call(*caller, "renew <generation: {}>", member.generation),
                is_denied);
    EXPECT_THAT(call(*caller, "mutation <generation: {} sequence: 1 leave <>>",
                     member.generation),
                is_denied);
    EXPECT_THAT(call(*caller, "fence_member <name: 'node'>"), is_denied);
    EXPECT_FALSE(call(*caller, "get_replica_status <>").has_error());
  }
  EXPECT_THAT(call(scrubber, "join <join_id: 1>"), is_denied);
  EXPECT_THAT(call(member, "register_lun <>"), is_denied);
  EXPECT_THAT(call(member, "renew <generation: 9999>"),
              HasErrorCode(ErrorCode::kFenced));
  EXPECT_THAT(call(member, ""), HasErrorCode(ErrorCode::kInvalidArgument));
  EXPECT_EQ(count_members(MemberStatus::LIVE), 2U);
}

TEST_F(MembershipTest, PausedMemberIsFencedAfterItsLeaseAndWithinSevenSeconds) {
  const std::vector<TestMember*> members = add_members(4);
  members[0]->process.pause();
  simulation_.advance_clock(5700ms);
  EXPECT_EQ(count_members(MemberStatus::LIVE), 4U);
  simulation_.advance_clock(1s);
  EXPECT_EQ(count_members(MemberStatus::LIVE), 3U);

  members[0]->process.resume();
  EXPECT_THAT(run_query(*members[0], "get_usage <>"),
              HasErrorCode(ErrorCode::kFenced));
  const TestResponse events = call(*administrator_, "list_events <>");
  EXPECT_EQ(events.get_value().events().events(0).cause(), "lease expired");
}

TEST_F(MembershipTest, PausesOfTheStoreFenceNobody) {
  // Too few members for the mass-expiry delay.
  add_members(2);
  for (const Duration duration : {1s, 5s, 10s, 30s}) {
    SimulatedProcess& leader = get_leader();
    leader.pause();
    simulation_.advance_clock(duration);
    leader.resume();
    simulation_.advance_clock(3s);

    for (SimulatedProcess* replica : replicas_) replica->pause();
    simulation_.advance_clock(duration);
    for (SimulatedProcess* replica : replicas_) replica->resume();
    simulation_.advance_clock(8s);
    EXPECT_EQ(count_members(MemberStatus::LIVE), 2U);
  }
}

TEST_F(MembershipTest, MembersOfAMassExpiryAreSuspendedAndThenResume) {
  const std::vector<TestMember*> members = add_members(4);
  for (TestMember* member : members) member->is_renewing = false;
  simulation_.advance_clock(30s);
  EXPECT_EQ(count_members(MemberStatus::SUSPENDED), 4U);
  EXPECT_THAT(run_mutation(*members[0],
                           "create <parent_id: 1 name: 'late' mode: 0100644>"),
              HasErrorCode(ErrorCode::kSuspended));

  for (TestMember* member : members) member->is_renewing = true;
  simulation_.advance_clock(1s);
  EXPECT_EQ(count_members(MemberStatus::LIVE), 4U);
  EXPECT_FALSE(look_up_name(*members[0], "late").has_attributes());
}

TEST_F(MembershipTest, MassExpiryFencesALockHolderBeforeTheRest) {
  const std::vector<TestMember*> members = add_members(4);
  TestMember& survivor = add_member("survivor");
  const uint64_t inode_id = create_file(survivor, "a").attributes().inode_id();
  ASSERT_FALSE(lock_file(*members[0], inode_id).has_error());
  for (TestMember* member : members) member->process.crash();

  EXPECT_LT(wait_for_lock(survivor, inode_id), 7s);
  EXPECT_EQ(count_members(MemberStatus::SUSPENDED), 3U);
  simulation_.advance_clock(60s);
  EXPECT_EQ(count_members(MemberStatus::SUSPENDED), 0U);
  EXPECT_EQ(count_members(MemberStatus::LIVE), 1U);
}

TEST_F(MembershipTest, LocksOutlastAnEarlyFenceAndALeaderChange) {
  TestMember& waiter = add_member("waiter");
  const uint64_t inode_id = create_file(waiter, "a").attributes().inode_id();

  ASSERT_FALSE(lock_file(add_member("restarted"), inode_id).has_error());
  add_member("restarted");
  const Duration replaced_wait = wait_for_lock(waiter, inode_id);
  EXPECT_GT(replaced_wait, 5500ms);
  EXPECT_LT(replaced_wait, 7s);

  ASSERT_FALSE(lock_file(add_member("fenced"), inode_id).has_error());
  ASSERT_FALSE(
      call(*administrator_, "fence_member <name: 'fenced'>").has_error());
  get_leader().crash();
  const Duration failover_wait = wait_for_lock(waiter, inode_id);
  EXPECT_GT(failover_wait, 6s);
  EXPECT_LT(failover_wait, 9s);
}

TEST_F(MembershipTest, LeaderWithoutAQuorumGrantsNoLease) {
  TestMember& member = add_member("node");
  const SimulatedProcess* leader = &get_leader();
  for (SimulatedProcess* replica : replicas_) {
    if (replica != leader) replica->pause();
  }
  EXPECT_TRUE(
      simulation_.run_task(member.process, member.send_renewal()).has_error());
}

}  // namespace
}  // namespace arenafs::metadata_server
