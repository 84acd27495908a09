#include "metadata_server/testing/cluster_fixture.h"
#include "protocol/extent_format.h"

namespace arenafs::metadata_server {
namespace {

using testing::ElementsAre;

// Confirms each fence and revocation of LUN 0, as a block server does.
Task<void> run_confirmations(TestCaller& caller, uint64_t incarnation) {
  uint64_t log_index = 0;
  while (true) {
    const TestResponse response =
        co_await caller.send_request(parse_text<proto::MetadataRequest>(
            "watch_lun <incarnation: {} after_index: {}>", incarnation,
            log_index));
    log_index = response.get_value().lun_changes().log_index();
    if (!response.get_value().lun_changes().needs_confirmation()) continue;
    const TestResponse confirmed =
        co_await caller.send_request(parse_text<proto::MetadataRequest>(
            "confirm_lun <incarnation: {} log_index: {}>", incarnation,
            log_index));
    EXPECT_FALSE(confirmed.has_error());
  }
}

// One LUN with one arena.
class LunRequestTest : public ClusterFixture {
 protected:
  TestResponse register_lun(TestCaller& caller, uint32_t lun_id) {
    return call(caller,
                "register_lun <lun <lun_id: {} first_arena_offset: {} "
                "arena_size: {} arena_count: 1 server_name: 'block'>>",
                lun_id, kMiB, kMiB);
  }
  TestResponse watch_lun(uint64_t after_index) {
    return call(block_server_, "watch_lun <incarnation: {} after_index: {}>",
                incarnation_, after_index);
  }
  void start_confirmations() {
    block_server_.process.spawn(run_confirmations(block_server_, incarnation_));
  }

  // Repeats AcquireGrant while it returns kWouldBlock, for at most `timeout`.
  TestResponse acquire_grant(TestMember& member, Duration timeout) {
    const Duration deadline = simulation_.get_time() + timeout;
    while (true) {
      TestResponse response = run_mutation(member, "acquire_grant <>");
      EXPECT_LT(simulation_.get_time(), deadline);
      if (!response.has_error(ErrorCode::kWouldBlock) || HasFailure()) {
        return response;
      }
    }
  }

  // Commits one file that fills the arena, and returns its inode.
  uint64_t fill_array(TestMember& member) {
    const proto::Grant grant =
        acquire_grant(member, 1s).get_value().mutation_result().grant();
    const proto::MutationResult file = create_file(member, "big");
    const uint64_t length = get_data_capacity(kMiB);
    run_mutation(member,
                 "commit <inode_id: {0} lease_epoch: {1} minimum_size: {2} "
                 "slices <length: {2} extent <address: {3} data_length: {2}>>>",
                 file.attributes().inode_id(), file.lease_epoch(), length,
                 grant.arena_address())
        .get_value();
    release_on_recall(member, grant);
    return file.attributes().inode_id();
  }

  void release_on_recall(TestMember& member, const proto::Grant& grant) {
    member.on_notice = [this, &member, grant](const proto::Notice& notice) {
      if (!notice.has_release_grants()) return;
      start_mutation(member, "release_grant <arena_address: {} epoch: {}>",
                     grant.arena_address(), grant.epoch());
    };
  }

  TestCaller& block_server_ =
      add_caller<TestCaller>(Role::kBlockServer, "block");
  uint64_t incarnation_ =
      register_lun(block_server_, 0).get_value().lun().incarnation();
  TestMember& first_ = add_member("first");
  TestMember& second_ = add_member("second");
};

TEST_F(LunRequestTest, OnlyTheLatestIncarnationOfTheOwnerMayWatchOrConfirm) {
  auto& other = add_caller<TestCaller>(Role::kBlockServer, "other");
  const auto is_denied = HasErrorCode(ErrorCode::kAccessDenied);
  EXPECT_THAT(register_lun(other, 0), is_denied);
  EXPECT_THAT(call(other, "watch_lun <incarnation: {}>", incarnation_),
              is_denied);
  EXPECT_THAT(call(other, "confirm_lun <incarnation: {}>", incarnation_),
              is_denied);

  EXPECT_THAT(watch_lun(9999), HasErrorCode(ErrorCode::kFailedPrecondition));
  ASSERT_FALSE(register_lun(block_server_, 0).has_error());
  EXPECT_THAT(watch_lun(0), HasErrorCode(ErrorCode::kFailedPrecondition));
}

TEST_F(LunRequestTest, RefusedRegistrationAppendsNoLogEntry) {
  const uint64_t log_index = watch_lun(0).get_value().lun_changes().log_index();
  EXPECT_THAT(call(block_server_,
                   "register_lun <lun <uuid: 7 first_arena_offset: {0} "
                   "arena_size: {0} arena_count: 1 server_name: 'block'>>",
                   kMiB),
              HasErrorCode(ErrorCode::kFailedPrecondition));
  EXPECT_EQ(watch_lun(0).get_value().lun_changes().log_index(), log_index);
}

TEST_F(LunRequestTest, WatcherWakesOnlyForItsLunAndForMembership) {
  ASSERT_FALSE(register_lun(block_server_, 1).has_error());
  const proto::LunChanges complete = watch_lun(0).get_value().lun_changes();
  EXPECT_TRUE(complete.is_complete());
  EXPECT_EQ(complete.live_members_size(), 2);

  const auto watch = simulation_.start_task(
      block_server_.process,
      block_server_.send_request(parse_text<proto::MetadataRequest>(
          "watch_lun <incarnation: {} after_index: {}>", incarnation_,
          complete.log_index())));
  create_file(first_, "a");
  ASSERT_FALSE(
      run_mutation(first_, "acquire_grant <excluded_lun_ids: 0>").has_error());
  simulation_.advance_clock(500ms);
  EXPECT_FALSE(watch->has_value());

  ASSERT_FALSE(run_mutation(second_, "leave <>").has_error());
  simulation_.advance_clock(10ms);
  ASSERT_TRUE(watch->has_value());
  const proto::LunChanges changes = (*watch)->get_value().lun_changes();
  EXPECT_FALSE(changes.is_complete());
  EXPECT_EQ(changes.opened_grants_size(), 0);
  EXPECT_THAT(changes.fenced_generations(), ElementsAre(second_.generation));

  get_leader().crash();
  EXPECT_TRUE(
      watch_lun(complete.log_index()).get_value().lun_changes().is_complete());
}

TEST_F(LunRequestTest, FenceIsConfirmedOnlyAfterTheLunConfirms) {
  const auto is_confirmed = [this] {
    return call(*administrator_, "fence_member <name: 'first'>")
        .get_value()
        .fence_progress()
        .is_confirmed();
  };
  EXPECT_FALSE(is_confirmed());
  EXPECT_EQ(count_members(proto::MemberStatus::FENCING), 1U);
  start_confirmations();
  EXPECT_TRUE(is_confirmed());
  EXPECT_THAT(call(*administrator_, "fence_member <name: 'unknown'>"),
              HasErrorCode(ErrorCode::kNotFound));
}

TEST_F(LunRequestTest, ShortageRecallsAnIdleGrantButAPrefetchDoesNot) {
  start_confirmations();
  release_on_recall(
      first_, acquire_grant(first_, 1s).get_value().mutation_result().grant());
  EXPECT_THAT(run_mutation(second_, "acquire_grant <is_prefetch: true>"),
              HasErrorCode(ErrorCode::kWouldBlock));
  simulation_.advance_clock(1s);
  EXPECT_TRUE(first_.notices.empty());
  EXPECT_FALSE(acquire_grant(second_, 500ms).has_error());
}

TEST_F(LunRequestTest, FreeSpaceOnAnExcludedLunIsNotAFullArray) {
  EXPECT_THAT(run_mutation(first_, "acquire_grant <excluded_lun_ids: 0>"),
              HasErrorCode(ErrorCode::kWouldBlock));
}

TEST_F(LunRequestTest, OpenUnlinkedFileMeansNoSpaceUntilItIsClosed) {
  start_confirmations();
  const uint64_t inode_id = fill_array(first_);
  const auto is_full = HasErrorCode(ErrorCode::kNoSpace);
  EXPECT_THAT(acquire_grant(second_, 100ms), is_full);

  remove_file(second_, "big");
  std::vector<std::shared_ptr<std::optional<TestResponse>>> responses(50);
  const Duration start_time = simulation_.get_time();
  for (size_t index = 0; index < responses.size(); ++index) {
    responses[index] =
        start_mutation(index % 2 == 0 ? first_ : second_, "acquire_grant <>");
  }
  for (const auto& slot : responses) {
    EXPECT_THAT(wait_for_response(slot), is_full);
  }
  EXPECT_LT(simulation_.get_time() - start_time, 1s);

  first_.process.spawn(first_.report_closed(inode_id));
  EXPECT_FALSE(acquire_grant(second_, 1s).has_error());
}

TEST_F(LunRequestTest, AllocationWaitsForPendingReclaim) {
  start_confirmations();
  fill_array(first_);
  first_.process.crash();
  remove_file(second_, "big");
  EXPECT_FALSE(acquire_grant(second_, 7s).has_error());
}

TEST_F(LunRequestTest, FreedSpaceGoesToTheOldestShortage) {
  start_confirmations();
  release_on_recall(
      first_, acquire_grant(first_, 1s).get_value().mutation_result().grant());
  // The leader delays this refusal until the recalled arena is free.
  ASSERT_THAT(run_mutation(second_, "acquire_grant <>"),
              HasErrorCode(ErrorCode::kWouldBlock));
  first_.on_notice = nullptr;

  // A new request arrives before the retry of the refused member.
  const auto new_request = start_mutation(first_, "acquire_grant <>");
  simulation_.advance_clock(10ms);
  EXPECT_FALSE(run_mutation(second_, "acquire_grant <>").has_error());
  EXPECT_THAT(wait_for_response(new_request),
              HasErrorCode(ErrorCode::kWouldBlock));
}

}  // namespace
}  // namespace arenafs::metadata_server
