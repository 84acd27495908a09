#include "metadata_server/array/recent_changes.h"
#include "metadata_server/testing/cluster_fixture.h"

namespace arenafs::metadata_server {
namespace {

// The leader has changed while the removal of "removed" waits for the array.
class InheritedCommandTest : public ClusterFixture {
 protected:
  InheritedCommandTest() {
    create_file(writer_, "unchanged");
    watermark_server_->is_stalled = true;
    start_mutation(writer_, "remove <parent_id: 1 name: 'removed'>");
    simulation_.advance_clock(1s);
    change_leader();
  }

  void change_leader() {
    const uint64_t initial_term = get_status().term();
    std::ignore =
        call(*administrator_, "maintenance <transfer_leadership: ''>");
    simulation_.advance_clock(3s);
    CHECK(get_status().term() > initial_term);
  }

  Task<TestResponse> retry_query(proto::Query query) {
    while (true) {
      TestResponse response = co_await reader_.send_query(query);
      if (!response.has_error(ErrorCode::kSuspended)) co_return response;
    }
  }

  auto start_query(std::string_view text, bool has_cache_lease) {
    return simulation_.start_task(
        reader_.process, retry_query(parse_text<proto::Query>(
                             "{} has_cache_lease: {}", text, has_cache_lease)));
  }

  uint64_t count_inodes() {
    return run_query(reader_, "get_usage <>")
        .get_value()
        .query_result()
        .usage()
        .inode_count();
  }

  TestMember& writer_ = add_member("writer");
  TestMember& reader_ = add_member("reader");
  const uint64_t removed_id_ =
      create_file(writer_, "removed").attributes().inode_id();
};

TEST_F(InheritedCommandTest, OtherKeysAreServedUnderACacheLease) {
  EXPECT_TRUE(look_up_name(reader_, "unchanged").is_entry_leased());
  EXPECT_FALSE(look_up_name(reader_, "absent").has_attributes());
  EXPECT_GT(reader_.cache_expiry, reader_.process.get_time());
}

TEST_F(InheritedCommandTest, ChangedKeysWaitInEveryLaterTerm) {
  std::vector<std::shared_ptr<std::optional<TestResponse>>> responses;
  for (const std::string& text : std::vector<std::string>{
           "lookup <parent_id: 1 name: 'removed'>",
           "list_directory <inode_id: 1>", "test_lock <lock <inode_id: 1>>",
           fmt::format("get_inode <inode_id: {}>", removed_id_),
           fmt::format("get_inode <inode_id: {} is_open: true>",
                       removed_id_)}) {
    responses.push_back(start_query(text, /*has_cache_lease=*/false));
    responses.push_back(start_query(text, /*has_cache_lease=*/true));
  }
  simulation_.advance_clock(5s);
  change_leader();
  for (size_t index = 0; index < responses.size(); ++index) {
    EXPECT_FALSE(responses[index]->has_value()) << "index=" << index;
  }
  watermark_server_->is_stalled = false;
  EXPECT_FALSE(wait_for_response(responses[0])
                   .get_value()
                   .query_result()
                   .has_attributes());
}

TEST_F(InheritedCommandTest, ChangedKeyIsNotPrefetched) {
  const proto::QueryResult result =
      run_query(reader_,
                "lookup <parent_id: 1 name: 'absent'> "
                "prefetched_keys <inode_id: 1 name: 'removed'> "
                "prefetched_keys <inode_id: 1 name: 'unchanged'>")
          .get_value()
          .query_result();
  ASSERT_EQ(result.prefetched_keys_size(), 1);
  EXPECT_EQ(result.prefetched_keys(0).key().name(), "unchanged");
}

TEST_F(InheritedCommandTest, ReclaimWaitsForTheWatermark) {
  simulation_.advance_clock(10s);
  EXPECT_EQ(count_inodes(), 3);
  watermark_server_->is_stalled = false;
  simulation_.advance_clock(5s);
  EXPECT_EQ(count_inodes(), 2);
}

TEST(RecentChangesTest, EvictionAndSnapshotRaiseTheUnlistedPosition) {
  RecentChanges recent_changes;
  const metadata::CacheKeyList keys{{InodeId{1}}, {InodeId{1}, "name"}};
  uint64_t index = 1;
  for (; index <= RecentChanges::kMaxChangeCount / keys.size(); ++index) {
    recent_changes.record_command({1, index}, keys);
  }
  EXPECT_EQ(recent_changes.unlisted_position.index, 0);
  recent_changes.record_command({1, index}, std::span(keys).first(1));
  EXPECT_EQ(recent_changes.unlisted_position.index, 1);
  EXPECT_EQ(recent_changes.changes.size(), RecentChanges::kMaxChangeCount);
  recent_changes.record_snapshot(2 * index);
  EXPECT_EQ(recent_changes.unlisted_position.index, 2 * index);
  EXPECT_EQ(recent_changes.last_position.index, 2 * index);
}

}  // namespace
}  // namespace arenafs::metadata_server
