#include "metadata_server/testing/cluster_fixture.h"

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
