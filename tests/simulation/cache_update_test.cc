// What a member's own mutations and listings leave in its cache.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/counter.h"
#include "tests/simulation/scenario.h"

namespace arenafs {
namespace {

class CacheUpdateTest : public testing::TestWithParam<uint64_t> {
 protected:
  void create_node(Node& node, const std::string& name) {
    cluster_.run_task(node, node.client->create_node({.name = name}, S_IFIFO))
        .get_value();
  }

  proto::Attributes get_root_attributes(Node& node) {
    return cluster_.run_task(node, node.client->get_attributes(kRootInodeId))
        .get_value();
  }

  // Leaves `node` with a cache lease, and with the root in its cache.
  void activate_cache(Node& node) {
    for (int round = 0; round < 3; ++round) {
      get_root_attributes(node);
      scenario_.simulation.advance_clock(100ms);
    }
  }

  Scenario scenario_{{.simulation = {.seed = GetParam()}}};
  Cluster& cluster_ = scenario_.cluster;
  Node& first_ = *scenario_.clients[0];
  Node& second_ = *scenario_.clients[1];
};

TEST_P(CacheUpdateTest, SerialCreatesNeedNoRecallAndNoQuery) {
  activate_cache(first_);
  const uint64_t query_count = get_counter("client.query");
  const uint64_t recall_count = get_counter("client.recall");
  for (int index = 0; index < 10; ++index) {
    const std::string name = std::to_string(index);
    const uint64_t version = get_root_attributes(first_).data_version();
    create_node(first_, name);
    EXPECT_FALSE(scenario_.look_up(first_, name).has_error());
    EXPECT_GT(get_root_attributes(first_).data_version(), version);
  }
  EXPECT_EQ(get_counter("client.query"), query_count);
  EXPECT_EQ(get_counter("client.recall"), recall_count);

  ASSERT_FALSE(
      cluster_
          .run_task(second_, second_.client->remove_entry({.name = "9"}, false))
          .has_error());
  EXPECT_TRUE(scenario_.look_up(first_, "9").has_error(ErrorCode::kNotFound));
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(CacheUpdateTest, FillingAndEmptyingANewDirectoryNeedsNoQuery) {
  activate_cache(first_);
  const InodeId parent_id{cluster_
                              .run_task(first_, first_.client->create_node(
                                                    {.name = "new"}, S_IFDIR))
                              .get_value()
                              .inode_id()};
  const auto is_absent = [&](const EntryName& entry) {
    return cluster_.run_task(first_, first_.client->look_up(entry))
        .has_error(ErrorCode::kNotFound);
  };
  const std::vector<EntryName> entries = {
      {parent_id, "a"}, {parent_id, "b"}, {parent_id, "c"}};
  const uint64_t query_count = get_counter("client.query");
  for (const EntryName& entry : entries) {
    EXPECT_TRUE(is_absent(entry));
    cluster_.run_task(first_, first_.client->create_node(entry, S_IFIFO))
        .get_value();
  }
  for (const EntryName& entry : entries) {
    cluster_.run_task(first_, first_.client->remove_entry(entry, false))
        .get_value();
  }
  EXPECT_TRUE(
      cluster_.run_task(first_, first_.client->list_directory(parent_id, {}))
          .get_value()
          .empty());
  EXPECT_EQ(get_counter("client.query"), query_count);

  cluster_.run_task(second_, second_.client->create_node(entries[0], S_IFIFO))
      .get_value();
  EXPECT_FALSE(is_absent(entries[0]));
  EXPECT_EQ(scenario_.finish_run(), "");
}

// The leader leases the inode to the lookup, and then forgets that lease,
// because the removal has dropped the inode.
TEST_P(CacheUpdateTest, ResultThatOverlapsAnOwnMutationIsNotCached) {
  create_node(second_, "a");
  const InodeId inode_id{
      scenario_.look_up(second_, "a").get_value().inode_id()};
  ASSERT_FALSE(cluster_
                   .run_task(second_, second_.client->create_link(
                                          inode_id, {.name = "b"}))
                   .has_error());
  activate_cache(first_);
  ASSERT_EQ(scenario_.look_up(first_, "b").get_value().link_count(), 2U);

  Simulation& simulation = scenario_.simulation;
  simulation.get_network().block_link(cluster_.find_leader()->name,
                                      first_.name);
  const auto lookup = simulation.start_task(
      *first_.process, first_.client->look_up({.name = "a"}));
  simulation.advance_clock(20ms);
  const auto removal = simulation.start_task(
      *first_.process, first_.client->remove_entry({.name = "b"}, false));
  simulation.advance_clock(20ms);
  simulation.get_network().heal();
  ASSERT_TRUE(cluster_.poll_until(
      [&] { return lookup->has_value() && removal->has_value(); }));
  EXPECT_EQ(scenario_.look_up(first_, "a").get_value().link_count(), 1U);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(CacheUpdateTest, PageOfAnExtentMapNeedsNoHeartbeatRound) {
  OpenFile file = scenario_.start_frame(second_, 8);
  for (uint64_t index = 1; index < 40; ++index) {
    cluster_
        .run_task(second_, second_.client->write(file, index * kBlockSize, 8))
        .get_value();
  }
  scenario_.close_file(second_, file).get_value();
  // The reader then knows the LUNs, and the compactor has sent its query.
  scenario_.publish(first_, "other").get_value();
  scenario_.simulation.advance_clock(2s);
  activate_cache(first_);
  scenario_.look_up(first_, second_.name).get_value();
  const uint64_t query_count = get_counter("client.query");
  const uint64_t round_count = get_counter("metadata_server.query_confirmed");
  EXPECT_FALSE(scenario_.read(first_, second_.name).has_error());
  EXPECT_GT(get_counter("client.query"), query_count);
  EXPECT_EQ(get_counter("metadata_server.query_confirmed"), round_count);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(CacheUpdateTest, LookupsAfterAListingShareQueries) {
  constexpr uint64_t kEntryCount = 100;
  for (uint64_t index = 0; index < kEntryCount; ++index) {
    create_node(second_, std::to_string(index));
  }
  activate_cache(first_);
  const std::vector<proto::DirectoryEntry> entries =
      cluster_.run_task(first_, first_.client->list_directory(kRootInodeId, {}))
          .get_value();
  ASSERT_EQ(entries.size(), kEntryCount);
  const uint64_t query_count = get_counter("client.query");
  for (const proto::DirectoryEntry& entry : entries) {
    EXPECT_FALSE(scenario_.look_up(first_, entry.name()).has_error());
  }
  EXPECT_LE(get_counter("client.query") - query_count, 5U);
  EXPECT_EQ(scenario_.finish_run(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, CacheUpdateTest,
                         testing::ValuesIn(get_test_seeds(3)));

}  // namespace
}  // namespace arenafs
