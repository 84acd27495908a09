#include "base/counter.h"
#include "metadata_server/coherence/hot_key_detector.h"
#include "metadata_server/pipeline/admission_control.h"
#include "metadata_server/testing/cluster_fixture.h"

namespace arenafs::metadata_server {
namespace {

class FileRequestTest : public ClusterFixture {
 protected:
  bool is_cache_lease_valid(const TestMember& member) {
    return member.process.get_time() < member.cache_expiry;
  }
  bool is_reclaimed(uint64_t inode_id) {
    return run_query(first_, "get_inode <inode_id: {}>", inode_id)
        .has_error(ErrorCode::kStaleInode);
  }

  TestMember& first_ = add_member("first");
  TestMember& second_ = add_member("second");
  TestMember& third_ = add_member("third");
};

TEST_F(FileRequestTest, RecallPrecedesTheReplyOfTheMutation) {
  ASSERT_TRUE(look_up_name(second_, "a").is_entry_leased());
  const Duration start_time = simulation_.get_time();
  create_file(first_, "a");
  EXPECT_LT(simulation_.get_time() - start_time, 100ms);
  ASSERT_EQ(second_.notices.size(), 1U);
  EXPECT_EQ(second_.notices[0].recall().keys(0).name(), "a");

  const proto::QueryResult result = look_up_name(second_, "a");
  EXPECT_TRUE(result.is_entry_leased() && result.is_inode_leased());
  EXPECT_EQ(result.notice_sequence(), 1U);
  create_file(first_, "b");
  EXPECT_EQ(second_.notices.size(), 1U);
}

TEST_F(FileRequestTest, RecallIsSentBeforeTheCommitAndRepeatedAtTheApply) {
  ASSERT_TRUE(look_up_name(second_, "a").is_entry_leased());
  for (const MetadataServerConfig& server : config_.metadata_servers) {
    simulation_.get_disk(server.name).stall();
  }
  const auto creation =
      start_mutation(first_, "create <parent_id: 1 name: 'a' mode: 0100644>");
  simulation_.advance_clock(100ms);
  EXPECT_EQ(second_.notices.size(), 1U);
  const proto::QueryResult result = look_up_name(second_, "a");
  EXPECT_FALSE(result.is_entry_leased() || result.has_attributes());
  // The directory had no holder at the proposal.
  EXPECT_TRUE(run_query(second_, "get_inode <inode_id: 1>")
                  .get_value()
                  .query_result()
                  .is_inode_leased());

  for (const MetadataServerConfig& server : config_.metadata_servers) {
    simulation_.get_disk(server.name).resume();
  }
  EXPECT_FALSE(wait_for_response(creation).has_error());
  EXPECT_EQ(second_.notices.size(), 2U);
  EXPECT_TRUE(look_up_name(second_, "a").is_entry_leased());
}

TEST_F(FileRequestTest, TimedOutLeaseRequestDoesNotOvertakeTheQueue) {
  const proto::MutationResult file = create_file(first_, "log");
  const uint64_t inode_id = file.attributes().inode_id();
  const auto request_lease = [&](TestMember& member) {
    return start_mutation(member, "acquire_write_lease <inode_id: {}>",
                          inode_id);
  };
  auto head_response = request_lease(second_);
  simulation_.advance_clock(500ms);
  const auto later_response = request_lease(third_);
  ASSERT_THAT(wait_for_response(head_response),
              HasErrorCode(ErrorCode::kWouldBlock));
  head_response = request_lease(second_);

  // The later request times out between the release's proposal and its commit.
  simulation_.advance_clock(300ms);
  for (const MetadataServerConfig& server : config_.metadata_servers) {
    simulation_.get_disk(server.name).stall();
  }
  start_mutation(
      first_, "commit <inode_id: {} lease_epoch: {} release_write_lease: true>",
      inode_id, file.lease_epoch());
  simulation_.advance_clock(400ms);
  for (const MetadataServerConfig& server : config_.metadata_servers) {
    simulation_.get_disk(server.name).resume();
  }
  EXPECT_FALSE(wait_for_response(head_response).has_error());
  EXPECT_THAT(wait_for_response(later_response),
              HasErrorCode(ErrorCode::kWouldBlock));
}

TEST_F(FileRequestTest, OnlyAQueryUnderACacheLeaseNeedsNoHeartbeatRound) {
  const std::string leader_name = get_leader().get_machine_name();
  look_up_name(first_, "a");
  for (const MetadataServerConfig& server : config_.metadata_servers) {
    if (server.name == leader_name) continue;
    simulation_.get_network().partition(leader_name, server.name);
  }
  const auto start_query = [&](uint64_t session_id, bool has_cache_lease) {
    return simulation_.start_task(
        first_.process,
        first_.send_request(parse_text<proto::MetadataRequest>(
            "query <generation: {} session_id: {} has_cache_lease: {} "
            "lookup <parent_id: 1 name: 'a'>>",
            first_.generation, session_id, has_cache_lease)));
  };
  const auto leased = start_query(first_.session_id, true);
  const auto unleased = start_query(first_.session_id, false);
  const auto other_session = start_query(first_.session_id + 1, true);
  simulation_.advance_clock(300ms);
  EXPECT_TRUE(leased->has_value() && !(*leased)->has_error());
  EXPECT_FALSE(unleased->has_value());
  EXPECT_FALSE(other_session->has_value());
}

TEST_F(FileRequestTest, AbsentNameInAHotDirectoryIsNotLeased) {
  for (int index = 0; index < HotKeyDetector::kHotRecallCount; ++index) {
    EXPECT_TRUE(look_up_name(second_, "absent").is_entry_leased());
    ASSERT_FALSE(run_query(second_, "get_inode <inode_id: 1>").has_error());
    create_file(first_, std::to_string(index));
  }
  EXPECT_FALSE(look_up_name(third_, "absent").is_entry_leased());
  EXPECT_TRUE(look_up_name(third_, "0").is_entry_leased());
}

TEST_F(FileRequestTest, OneHeartbeatRoundResumesABoundedNumberOfQueries) {
  const std::string leader_name = get_leader().get_machine_name();
  for (const MetadataServerConfig& server : config_.metadata_servers) {
    if (server.name == leader_name) continue;
    simulation_.get_network().partition(leader_name, server.name);
  }
  const auto& waiting_count = get_counter("metadata_server.query_confirmed");
  const uint64_t initial_count = waiting_count;
  const uint64_t limit = AdmissionLimits().max_waiting_queries;
  const auto query = parse_text<proto::Query>("get_inode <inode_id: 1>");
  std::vector<std::shared_ptr<std::optional<TestResponse>>> responses;
  for (uint64_t index = 0; index < 2 * limit; ++index) {
    responses.push_back(
        simulation_.start_task(first_.process, first_.send_query(query)));
  }
  simulation_.advance_clock(300ms);
  EXPECT_EQ(waiting_count - initial_count, limit);

  simulation_.get_network().heal();
  for (const auto& response : responses) {
    EXPECT_FALSE(wait_for_response(response).has_error());
  }
}

TEST_F(FileRequestTest, SilentHolderDelaysOnlyTheRepliesThatRevealTheChange) {
  create_file(first_, "other");
  look_up_name(second_, "a");
  second_.process.pause();
  constexpr std::string_view kCreate =
      "sequence: 100 create <parent_id: 1 name: 'a' mode: 0100644>";
  const auto original = start_mutation(first_, "{}", kCreate);
  simulation_.advance_clock(100ms);
  const auto retry = start_mutation(first_, "{}", kCreate);
  const auto conflict = start_mutation(third_, "{}", kCreate);
  const auto lookup = simulation_.start_task(
      third_.process, third_.send_query(parse_text<proto::Query>(
                          "lookup <parent_id: 1 name: 'a'>")));

  EXPECT_TRUE(look_up_name(third_, "other").has_attributes());
  EXPECT_FALSE(look_up_name(third_, "absent").has_attributes());
  EXPECT_TRUE(is_cache_lease_valid(second_));
  ASSERT_TRUE(simulation_.wait_until(
      [&] { return *original || *retry || *conflict || *lookup; }, 1100ms));
  EXPECT_FALSE(is_cache_lease_valid(second_));
  EXPECT_FALSE(wait_for_response(retry).has_error());
  EXPECT_THAT(wait_for_response(conflict),
              HasErrorCode(ErrorCode::kAlreadyExists));
}

TEST_F(FileRequestTest, NewLeaderWaitsOutTheLeaseOfASilentHolder) {
  look_up_name(second_, "a");
  second_.process.pause();
  const auto creation =
      start_mutation(first_, "create <parent_id: 1 name: 'a' mode: 0100644>");
  simulation_.advance_clock(20ms);
  get_leader().crash();
  get_status();
  const Duration election_time = simulation_.get_time();

  EXPECT_FALSE(wait_for_response(creation).has_error());
  EXPECT_GT(simulation_.get_time() - election_time, 800ms);
  EXPECT_LT(simulation_.get_time() - election_time, 1100ms);
}

TEST_F(FileRequestTest, NewLeaderDoesNotWaitOnceEveryMemberHasASession) {
  get_leader().crash();
  get_status();
  const Duration election_time = simulation_.get_time();
  create_file(first_, "a");
  EXPECT_LT(simulation_.get_time() - election_time, 500ms);
}

// Acquires the write lease, waits for a handover and releases it, forever.
Task<void> run_appender(TestMember& member, uint64_t inode_id,
                        std::vector<uint64_t>& holders) {
  const auto acquisition = parse_text<proto::Mutation>(
      "acquire_write_lease <inode_id: {}>", inode_id);
  while (true) {
    const TestResponse response = co_await member.send_mutation(acquisition);
    if (response.has_error(ErrorCode::kWouldBlock)) continue;
    const uint64_t epoch = response.get_value().mutation_result().lease_epoch();
    holders.push_back(member.generation);
    do {
      co_await member.process.sleep_for(400ms);
    } while (member.notices.empty() ||
             member.notices.back().handover().lease_epoch() != epoch);
    const auto release = parse_text<proto::Mutation>(
        "commit <inode_id: {} lease_epoch: {} release_write_lease: true>",
        inode_id, epoch);
    const TestResponse released = co_await member.send_mutation(release);
    EXPECT_FALSE(released.has_error());
  }
}

// One round takes longer than kMaxServerWait, so every wait includes a retry.
TEST_F(FileRequestTest, EightAppendersHoldTheLeaseInRoundRobinOrder) {
  constexpr size_t kAppenderCount = 8;
  const uint64_t inode_id =
      run_mutation(first_, "create <parent_id: 1 name: 'log' mode: 0100644>")
          .get_value()
          .mutation_result()
          .attributes()
          .inode_id();
  std::vector<TestMember*> members;
  for (size_t index = 0; index < kAppenderCount; ++index) {
    members.push_back(&add_member(fmt::format("appender{}", index)));
  }
  std::vector<uint64_t> holders;
  for (TestMember* member : members) {
    member->process.spawn(run_appender(*member, inode_id, holders));
  }
  ASSERT_TRUE(simulation_.wait_until(
      [&] { return holders.size() == 4 * kAppenderCount; }, 20s));

  EXPECT_EQ(std::set(holders.begin(), holders.end()).size(), kAppenderCount);
  for (size_t index = kAppenderCount; index < holders.size(); ++index) {
    EXPECT_EQ(holders[index], holders[index - kAppenderCount]);
  }
}

TEST_F(FileRequestTest, UnansweredHandoverIsRevokedAfterOneMembershipLease) {
  const proto::MutationResult file = create_file(first_, "a");
  const uint64_t inode_id = file.attributes().inode_id();
  const Duration start_time = simulation_.get_time();
  int refusal_count = 0;
  while (
      run_mutation(second_, "set_attributes <inode_id: {} size: 0>", inode_id)
          .has_error(ErrorCode::kWouldBlock)) {
    ASSERT_LE(++refusal_count, 3);
  }
  EXPECT_GT(simulation_.get_time() - start_time, 6s);
  EXPECT_GT(first_.notices.size(), 10U);
  EXPECT_THAT(run_mutation(first_, "commit <inode_id: {} lease_epoch: {}>",
                           inode_id, file.lease_epoch()),
              HasErrorCode(ErrorCode::kStaleWriteLease));
}

TEST_F(FileRequestTest, HandoverLastsWhileTheHolderCommits) {
  const proto::MutationResult file = create_file(first_, "a");
  const uint64_t inode_id = file.attributes().inode_id();
  const Duration start_time = simulation_.get_time();
  while (run_mutation(second_, "acquire_write_lease <inode_id: {}>", inode_id)
             .has_error(ErrorCode::kWouldBlock)) {
    ASSERT_LT(simulation_.get_time() - start_time, 129s);
    if (simulation_.get_time() - start_time > 120s) continue;
    start_mutation(first_, "commit <inode_id: {} lease_epoch: {}>", inode_id,
                   file.lease_epoch());
  }
  EXPECT_GT(simulation_.get_time() - start_time, 120s);
}

TEST_F(FileRequestTest, StalledDisksRenewLeasesAndRevokeNothing) {
  const proto::MutationResult file = create_file(first_, "a");
  const uint64_t inode_id = file.attributes().inode_id();
  for (const MetadataServerConfig& server : config_.metadata_servers) {
    simulation_.get_disk(server.name).stall();
  }
  start_mutation(second_, "acquire_write_lease <inode_id: {}>", inode_id);
  simulation_.advance_clock(30s);
  EXPECT_TRUE(is_cache_lease_valid(first_));
  for (const MetadataServerConfig& server : config_.metadata_servers) {
    simulation_.get_disk(server.name).resume();
  }
  EXPECT_FALSE(run_mutation(first_, "commit <inode_id: {} lease_epoch: {}>",
                            inode_id, file.lease_epoch())
                   .has_error());
  EXPECT_EQ(count_members(proto::MemberStatus::LIVE), 3U);
}

TEST_F(FileRequestTest, RetryGetsItsResultWhileAnotherMemberHoldsTheLease) {
  const uint64_t inode_id = create_file(first_, "a").attributes().inode_id();
  const std::string truncation = fmt::format(
      "sequence: 100 set_attributes <inode_id: {} size: 5>", inode_id);
  ASSERT_FALSE(run_mutation(first_, "{}", truncation).has_error());
  while (run_mutation(second_, "acquire_write_lease <inode_id: {}>", inode_id)
             .has_error(ErrorCode::kWouldBlock)) {
  }
  EXPECT_FALSE(run_mutation(first_, "{}", truncation).has_error());
}

TEST_F(FileRequestTest, UnlinkedInodeStaysUntilItsHolderReportsTheClose) {
  const uint64_t inode_id = create_file(second_, "a").attributes().inode_id();
  remove_file(first_, "a");
  const TestResponse opened =
      run_query(second_, "get_inode <inode_id: {} is_open: true>", inode_id);
  EXPECT_FALSE(opened.get_value().query_result().is_inode_leased());

  simulation_.advance_clock(1s);
  EXPECT_THAT(
      run_query(third_, "get_inode <inode_id: {} is_open: true>", inode_id),
      HasErrorCode(ErrorCode::kStaleInode));
  EXPECT_TRUE(third_.notices.empty());
  EXPECT_EQ(second_.notices.back().report_when_closed().inode_ids(0), inode_id);
  EXPECT_FALSE(is_reclaimed(inode_id));

  second_.process.spawn(second_.report_closed(inode_id));
  simulation_.advance_clock(100ms);
  EXPECT_TRUE(is_reclaimed(inode_id));
}

TEST_F(FileRequestTest, NewLeaderReclaimsOnlyWhatNoSessionListsAsOpen) {
  const auto create_without_lease = [&](std::string_view name) {
    const TestResponse response = run_mutation(
        second_, "create <parent_id: 1 name: '{}' mode: 0100644>", name);
    return response.get_value().mutation_result().attributes().inode_id();
  };
  const uint64_t open_id = create_without_lease("a");
  const uint64_t closed_id = create_without_lease("b");
  second_.open_inode_ids = {open_id};
  remove_file(first_, "a");
  remove_file(first_, "b");
  get_leader().crash();
  simulation_.advance_clock(10s);
  EXPECT_TRUE(is_reclaimed(closed_id));
  EXPECT_FALSE(is_reclaimed(open_id));

  second_.process.crash();
  simulation_.advance_clock(7s);
  EXPECT_TRUE(is_reclaimed(open_id));
}

TEST_F(FileRequestTest, NewLeaderWaitsForReportOrFenceOfUnlistedCreator) {
  second_.has_unlisted_creates = true;
  const uint64_t closed_id = create_file(second_, "a").attributes().inode_id();
  const uint64_t open_id = create_file(second_, "b").attributes().inode_id();
  remove_file(first_, "a");
  remove_file(first_, "b");
  get_leader().crash();
  simulation_.advance_clock(10s);
  EXPECT_FALSE(is_reclaimed(closed_id));

  second_.process.spawn(second_.report_closed(closed_id));
  simulation_.advance_clock(100ms);
  EXPECT_TRUE(is_reclaimed(closed_id));
  EXPECT_FALSE(is_reclaimed(open_id));

  second_.process.crash();
  simulation_.advance_clock(7s);
  EXPECT_TRUE(is_reclaimed(open_id));
}

}  // namespace
}  // namespace arenafs::metadata_server
