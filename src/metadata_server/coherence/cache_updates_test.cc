#include "metadata_server/testing/cluster_fixture.h"

namespace arenafs::metadata_server {
namespace {

class CacheUpdateTest : public ClusterFixture {
 protected:
  // Creates "a" under `sequence`, and drops and prefetches that name.
  TestResponse create_with_update(uint64_t sequence, uint64_t session_id) {
    return call(first_,
                "mutation <generation: {} sequence: {} "
                "create <parent_id: 1 name: 'a' mode: 0100644> "
                "cache_update <session_id: {} "
                "dropped_keys <inode_id: 1 name: 'a'> "
                "prefetched_keys <inode_id: 1 name: 'a'>>>",
                first_.generation, sequence, session_id);
  }

  TestMember& first_ = add_member("first");
  TestMember& second_ = add_member("second");
};

TEST_F(CacheUpdateTest, SenderGetsTheNewValueInPlaceOfARecall) {
  ASSERT_TRUE(look_up_name(first_, "a").is_entry_leased());
  ASSERT_TRUE(look_up_name(second_, "a").is_entry_leased());
  const proto::MetadataResponse response =
      create_with_update(1, first_.session_id).get_value();
  EXPECT_EQ(first_.notices.size(), 0U);
  EXPECT_EQ(second_.notices.size(), 1U);
  ASSERT_EQ(response.prefetched_keys_size(), 1);
  const proto::QueryResult& result = response.prefetched_keys(0).result();
  EXPECT_TRUE(result.is_entry_leased() && result.is_inode_leased());
  EXPECT_EQ(result.attributes().inode_id(),
            response.mutation_result().attributes().inode_id());

  remove_file(second_, "a");
  EXPECT_TRUE(!first_.notices.empty() && first_.notices[0].has_recall());
}

TEST_F(CacheUpdateTest, UpdateOfAnotherSessionIsIgnored) {
  ASSERT_TRUE(look_up_name(first_, "a").is_entry_leased());
  const TestResponse response = create_with_update(1, first_.session_id + 1);
  EXPECT_EQ(response.get_value().prefetched_keys_size(), 0);
  EXPECT_EQ(first_.notices.size(), 1U);
}

TEST_F(CacheUpdateTest, DelayedCopyDropsNoKey) {
  const auto send_copy = [&] {
    return call(first_,
                "mutation <generation: {} sequence: 1 "
                "set_attributes <inode_id: 1 mode: 0755> "
                "cache_update <session_id: {} "
                "dropped_keys <inode_id: 1 name: 'a'>>>",
                first_.generation, first_.session_id);
  };
  ASSERT_FALSE(send_copy().has_error());
  ASSERT_TRUE(look_up_name(first_, "a").is_entry_leased());
  ASSERT_FALSE(send_copy().has_error());
  create_file(second_, "a");
  EXPECT_EQ(first_.notices.size(), 1U);
}

TEST_F(CacheUpdateTest, PrefetchOmitsAKeyThatASilentMemberStillCaches) {
  TestMember& silent = add_member("silent");
  ASSERT_TRUE(look_up_name(silent, "a").is_entry_leased());
  silent.process.pause();
  const auto creation =
      start_mutation(second_, "create <parent_id: 1 name: 'a' mode: 0100644>");
  simulation_.advance_clock(100ms);
  const proto::QueryResult result =
      run_query(first_,
                "lookup <parent_id: 1 name: 'b'> "
                "prefetched_keys <inode_id: 1 name: 'a'> "
                "prefetched_keys <inode_id: 1 name: 'c'> "
                "prefetched_keys <inode_id: 999 name: 'd'>")
          .get_value()
          .query_result();
  EXPECT_FALSE(creation->has_value());
  ASSERT_EQ(result.prefetched_keys_size(), 1);
  EXPECT_EQ(result.prefetched_keys(0).key().name(), "c");
}

}  // namespace
}  // namespace arenafs::metadata_server
