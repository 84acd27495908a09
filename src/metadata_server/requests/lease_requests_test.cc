#include "metadata/row_budget.h"
#include "metadata_server/testing/cluster_fixture.h"
#include "protocol/page_lease.h"

namespace arenafs::metadata_server {
namespace {

class PageLeaseTest : public ClusterFixture {
 protected:
  TestResponse update_lease(std::string_view field, uint64_t lease_id) {
    return call(reader_,
                "update_page_leases <generation: {} session_id: {} {} "
                "<inode_id: {} lease_id: {}>>",
                reader_.generation, reader_.session_id, field, inode_id_,
                lease_id);
  }
  TestResponse acquire_write_lease() {
    return run_mutation(writer_, "acquire_write_lease <inode_id: {}>",
                        inode_id_);
  }

  TestMember& reader_ = add_member("reader");
  TestMember& writer_ = add_member("writer");
  const uint64_t inode_id_ =
      run_mutation(writer_, "create <parent_id: 1 name: 'a' mode: 0100644>")
          .get_value()
          .mutation_result()
          .attributes()
          .inode_id();
};

TEST_F(PageLeaseTest, WriterWaitsForTheReleaseOfTheLatestSharedLease) {
  ASSERT_FALSE(update_lease("requested", 2).has_error());
  ASSERT_FALSE(update_lease("released", 1).has_error());
  EXPECT_THAT(acquire_write_lease(), HasErrorCode(ErrorCode::kWouldBlock));
  ASSERT_FALSE(reader_.notices.empty());
  EXPECT_EQ(reader_.notices.back().recall_pages().lease_id(), 2U);
  ASSERT_FALSE(update_lease("released", 2).has_error());
  EXPECT_FALSE(acquire_write_lease().has_error());
}

TEST_F(PageLeaseTest, SharedRequestRevokesOnlyBeforeItsTimeout) {
  ASSERT_FALSE(acquire_write_lease().has_error());
  const Duration end_time =
      simulation_.get_time() + config_.timers.operation_timeout * 3 / 4;
  while (simulation_.get_time() < end_time) {
    ASSERT_THAT(update_lease("requested", 1),
                HasErrorCode(ErrorCode::kWouldBlock));
  }
  while (update_lease("requested", 1).has_error()) {
    ASSERT_LT(simulation_.get_time(),
              end_time + config_.timers.operation_timeout / 4);
  }
}

class ManyLeasesTest : public PageLeaseTest {
 protected:
  // `writer_` holds their write leases.
  std::vector<uint64_t> create_files(size_t count) {
    std::vector<uint64_t> inode_ids;
    while (inode_ids.size() < count) {
      const uint64_t sequence = ++writer_.last_sequence;
      const TestResponse response = run_mutation(
          writer_,
          "sequence: {0} first_pending_sequence: {0} create <parent_id: 1 "
          "name: '{0}' mode: 0100644 acquire_write_lease: true>",
          sequence);
      inode_ids.push_back(
          response.get_value().mutation_result().attributes().inode_id());
    }
    return inode_ids;
  }
};

Task<void> request_write_lease(TestMember& member, uint64_t inode_id) {
  proto::Mutation mutation;
  mutation.mutable_acquire_write_lease()->set_inode_id(inode_id);
  std::ignore = co_await member.send_mutation(mutation);
}

TEST_F(ManyLeasesTest, RepeatedRecallsHaveABoundedRate) {
  const std::vector<uint64_t> inode_ids = create_files(3000);
  for (const uint64_t inode_id : inode_ids) {
    proto::Mutation mutation;
    *mutation.mutable_set_lock() =
        make_page_lease(InodeId{inode_id}, proto::FileLock::EXCLUSIVE);
    ASSERT_FALSE(
        run_mutation(writer_, "{}", mutation.ShortDebugString()).has_error());
  }
  for (const uint64_t inode_id : inode_ids)
    reader_.process.spawn(request_write_lease(reader_, inode_id));
  simulation_.advance_clock(500ms);
  const auto count_recalls = [&] {
    return std::ranges::count_if(writer_.notices,
                                 &proto::Notice::has_recall_pages);
  };
  const int64_t initial_count = count_recalls();
  ASSERT_GE(initial_count, std::ssize(inode_ids));
  simulation_.advance_clock(1s);
  EXPECT_LE(count_recalls() - initial_count, 12'000);
}

TEST_F(ManyLeasesTest, LeaderRepeatsTheReleaseOfAMember) {
  // They exceed one step of the release.
  const uint64_t inode_id =
      create_files(metadata::kStepRowCount / 4 + 1).back();
  ASSERT_FALSE(run_mutation(writer_, "leave <>").has_error());
  EXPECT_FALSE(
      run_mutation(reader_, "acquire_write_lease <inode_id: {}>", inode_id)
          .has_error());
}

TEST_F(PageLeaseTest, NewLeaderWaitsForTheLeaseOfAMemberWithoutASession) {
  ASSERT_FALSE(update_lease("requested", 1).has_error());
  reader_.process.crash();
  get_leader().crash();
  EXPECT_THAT(acquire_write_lease(), HasErrorCode(ErrorCode::kWouldBlock));
  simulation_.advance_clock(config_.timers.membership_lease);
  EXPECT_FALSE(acquire_write_lease().has_error());
}

}  // namespace
}  // namespace arenafs::metadata_server
