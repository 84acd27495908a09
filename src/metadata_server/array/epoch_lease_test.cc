#include "metadata_server/testing/cluster_fixture.h"

namespace arenafs::metadata_server {
namespace {

using EpochLeaseTest = ClusterFixture;

TEST_F(EpochLeaseTest, SilentArrayStopsQueriesAndMutationsAfterFiveMinutes) {
  TestMember& member = add_member("member");
  simulation_.advance_clock(1s);
  simulation_.get_network().isolate_machine("block");
  simulation_.advance_clock(280s);
  create_file(member, "early");
  EXPECT_TRUE(look_up_name(member, "early").has_attributes());
  simulation_.advance_clock(40s);
  EXPECT_TRUE(
      run_query(member, "get_usage <>").has_error(ErrorCode::kSuspended));
  const auto removal =
      start_mutation(member, "remove <parent_id: 1 name: 'early'>");
  simulation_.advance_clock(5s);
  EXPECT_TRUE(!removal->has_value() || (*removal)->has_error());
}

TEST_F(EpochLeaseTest, NewLeadersInheritTheLeaseWithoutExtendingIt) {
  TestMember& member = add_member("member");
  simulation_.advance_clock(1s);
  simulation_.get_network().isolate_machine("block");
  for (const char* name : {"first", "second", "third"}) {
    simulation_.advance_clock(80s);
    const uint64_t term = get_status().term();
    std::ignore =
        call(*administrator_, "maintenance <transfer_leadership: ''>");
    simulation_.advance_clock(5s);
    ASSERT_GT(get_status().term(), term);
    ASSERT_FALSE(run_query(member, "get_usage <>").has_error());
    create_file(member, name);
    EXPECT_TRUE(look_up_name(member, name).has_attributes());
  }
  simulation_.advance_clock(45s);
  EXPECT_TRUE(
      run_query(member, "get_usage <>").has_error(ErrorCode::kSuspended));
}

TEST_F(EpochLeaseTest, NewLeaderServesWhileTheWritesOfTheArrayStall) {
  TestMember& writer = add_member("writer");
  TestMember& reader = add_member("reader");
  simulation_.advance_clock(1s);
  watermark_server_->is_stalled = true;
  create_file(writer, "earlier");
  const uint64_t initial_term = get_status().term();
  std::ignore = call(*administrator_, "maintenance <transfer_leadership: ''>");
  simulation_.advance_clock(3s);
  ASSERT_GT(get_status().term(), initial_term);
  create_file(writer, "later");
  EXPECT_TRUE(look_up_name(reader, "earlier").has_attributes());
  EXPECT_TRUE(look_up_name(reader, "later").has_attributes());
}

}  // namespace
}  // namespace arenafs::metadata_server
