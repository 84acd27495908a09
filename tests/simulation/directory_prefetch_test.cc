// What a cache miss brings besides its own result.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/counter.h"
#include "client/session/session.h"
#include "protocol/limits.h"
#include "tests/simulation/scenario.h"

namespace arenafs {
namespace {

class DirectoryPrefetchTest : public testing::TestWithParam<uint64_t> {
 protected:
  InodeId create_node(const EntryName& entry, uint32_t type) {
    return InodeId{
        cluster_.run_task(writer_, writer_.client->create_node(entry, type))
            .get_value()
            .inode_id()};
  }

  InodeId create_directory(const EntryName& entry, int file_count) {
    const InodeId inode_id = create_node(entry, S_IFDIR);
    for (int index = 0; index < file_count; ++index) {
      create_node({inode_id, std::to_string(index)}, S_IFIFO);
    }
    return inode_id;
  }

  // Returns zero for an absent name.
  InodeId look_up(const EntryName& entry) {
    const Result<proto::Attributes> result =
        cluster_.run_task(reader_, reader_.client->look_up(entry));
    if (result.has_error(ErrorCode::kNotFound)) return {};
    return InodeId{result.get_value().inode_id()};
  }

  // Leaves the reader with a cache lease, and restarts the counts.
  void wait_with_cache_lease(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      reader_.client->get_client().has_cache_lease();
      scenario_.simulation.advance_clock(100ms);
    }
    start_counts_ = get_counter_values();
  }

  uint64_t get_count(const std::string& name) {
    return get_counter(name) - start_counts_[name];
  }

  Scenario scenario_{{.simulation = {.seed = GetParam()}}};
  Cluster& cluster_ = scenario_.cluster;
  Node& reader_ = *scenario_.clients[0];
  Node& writer_ = *scenario_.clients[1];
  std::map<std::string, uint64_t> start_counts_;
};

TEST_P(DirectoryPrefetchTest, SmallTreeTakesOneQueryAndIsRecalled) {
  const InodeId package_id = create_directory({.name = "package"}, 2);
  const InodeId modules_id = create_directory({package_id, "modules"}, 8);
  wait_with_cache_lease(1s);
  EXPECT_EQ(look_up({.name = "package"}), package_id);
  EXPECT_EQ(look_up({package_id, "modules"}), modules_id);
  EXPECT_NE(look_up({modules_id, "7"}), InodeId{});
  EXPECT_EQ(look_up({modules_id, "8"}), InodeId{});
  EXPECT_EQ(get_count("client.query"), 1U);

  const InodeId new_id = create_node({modules_id, "8"}, S_IFIFO);
  EXPECT_EQ(look_up({modules_id, "8"}), new_id);
  ASSERT_FALSE(cluster_
                   .run_task(writer_, writer_.client->remove_entry(
                                          {modules_id, "0"}, false))
                   .has_error());
  EXPECT_EQ(look_up({modules_id, "0"}), InodeId{});
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(DirectoryPrefetchTest, SecondSubdirectoryBringsItsSiblings) {
  std::vector<InodeId> package_ids(8);
  for (size_t index = 0; index < package_ids.size(); ++index) {
    package_ids[index] = create_directory({.name = std::to_string(index)}, 8);
  }
  wait_with_cache_lease(1s);
  EXPECT_EQ(look_up({.name = "absent"}), InodeId{});
  for (const InodeId package_id : package_ids) {
    EXPECT_NE(look_up({package_id, "0"}), InodeId{});
  }
  EXPECT_EQ(get_count("client.query"), 3U);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(DirectoryPrefetchTest, ListingBringsOnlyTheNewestOfManySubtrees) {
  InodeId newest_id{};
  for (int index = 0; index < 8; ++index) {
    newest_id = create_directory({.name = std::to_string(index)}, 8);
  }
  wait_with_cache_lease(1s);
  ASSERT_FALSE(
      cluster_
          .run_task(reader_, reader_.client->list_directory(kRootInodeId, {}))
          .has_error());
  EXPECT_NE(look_up({newest_id, "0"}), InodeId{});
  EXPECT_EQ(get_count("client.query"), 1U);
  EXPECT_EQ(get_count("metadata_server.speculative_result"), 8U + 1 + 8);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(DirectoryPrefetchTest, ChangingDirectoryIsNotPrefetched) {
  const InodeId output_id = create_directory({.name = "output"}, 4);
  wait_with_cache_lease(1s);
  create_node({output_id, "first"}, S_IFIFO);
  EXPECT_NE(look_up({output_id, "0"}), InodeId{});
  create_node({output_id, "second"}, S_IFIFO);
  EXPECT_EQ(get_count("metadata_server.speculative_result"), 0U);
  EXPECT_EQ(get_count("client.recall"), 0U);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(DirectoryPrefetchTest, PrefetchedFileStaysReadableWhileItIsOpen) {
  ASSERT_FALSE(scenario_.publish(writer_, "frame").has_error());
  wait_with_cache_lease(1s);
  EXPECT_EQ(look_up({.name = "absent"}), InodeId{});
  OpenFile file = cluster_
                      .run_task(reader_, reader_.client->open_file(
                                             look_up({.name = "frame"}), {}))
                      .get_value();
  EXPECT_EQ(get_count("client.query"), 1U);
  ASSERT_FALSE(cluster_
                   .run_task(writer_, writer_.client->remove_entry(
                                          {.name = "frame"}, false))
                   .has_error());
  wait_with_cache_lease(3s);
  EXPECT_FALSE(
      cluster_.run_task(reader_, reader_.client->read(file, 0, kFrameLength))
          .has_error());
  EXPECT_FALSE(scenario_.close_file(reader_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(DirectoryPrefetchTest, UnusedFileDelaysOnlyItsFirstExtension) {
  OpenFile file = scenario_.start_frame(writer_);
  const auto flush_file = [&] {
    return cluster_.run_task(writer_, writer_.client->flush_file(file, true));
  };
  ASSERT_FALSE(flush_file().has_error());
  wait_with_cache_lease(1s);
  EXPECT_EQ(look_up({.name = "absent"}), InodeId{});
  for (const uint64_t expected_count : {1, 0, 0}) {
    wait_with_cache_lease(100ms);
    ASSERT_FALSE(
        cluster_.run_task(writer_, writer_.client->write(file, {}, kCellSize))
            .has_error());
    ASSERT_FALSE(flush_file().has_error());
    // An early recall can be acknowledged before the commit.
    EXPECT_LE(get_count("metadata_server.inode_change_sent"), expected_count);
    EXPECT_EQ(get_count("client.speculative_result_recalled"), expected_count);
  }
  EXPECT_FALSE(scenario_.close_file(writer_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(DirectoryPrefetchTest, ConcurrentMissesShareOneQuery) {
  create_node({.name = "a"}, S_IFIFO);
  wait_with_cache_lease(1s);
  std::vector<std::shared_ptr<std::optional<Result<proto::Attributes>>>>
      lookups(8);
  for (auto& lookup : lookups) {
    lookup = scenario_.simulation.start_task(
        *reader_.process, reader_.client->look_up({.name = "a"}));
  }
  for (const auto& lookup : lookups) {
    ASSERT_TRUE(cluster_.poll_until([&] { return lookup->has_value(); }));
    EXPECT_FALSE((*lookup)->has_error());
  }
  EXPECT_EQ(get_count("client.query"), 1U);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(DirectoryPrefetchTest, LookupBringsTheRestOfItsPath) {
  wait_with_cache_lease(1s);
  // These are too new for speculative results.
  const InodeId shot_id = create_directory({.name = "shot"}, 0);
  const InodeId frames_id = create_directory({shot_id, "frames"}, 1);
  proto::Query query;
  query.mutable_lookup()->set_parent_id(to_integer(kRootInodeId));
  query.mutable_lookup()->set_name("shot");
  for (const char* name : {"frames", "0", "below_a_file"}) {
    query.mutable_lookup()->add_next_names(name);
  }
  Client& client = reader_.client->get_client();
  ASSERT_FALSE(
      cluster_
          .run_task(
              reader_,
              client.get_session().read(
                  client.get_membership().begin_operation().get_value(), query))
          .has_error());
  EXPECT_EQ(look_up({shot_id, "frames"}), frames_id);
  EXPECT_NE(look_up({frames_id, "0"}), InodeId{});
  EXPECT_EQ(get_count("client.query"), 1U);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(DirectoryPrefetchTest, BudgetBoundsTheResultsOfOneQuery) {
  const InodeId inode_id = create_directory({.name = "full"}, 256);
  wait_with_cache_lease(1s);
  EXPECT_NE(look_up({inode_id, "0"}), InodeId{});
  EXPECT_GT(get_count("metadata_server.speculative_result"), 200U);
  EXPECT_LT(get_count("metadata_server.speculative_result"),
            uint64_t{kMaxPrefetchBudget} - 16);
  EXPECT_EQ(scenario_.finish_run(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, DirectoryPrefetchTest,
                         testing::ValuesIn(get_test_seeds(2)));

}  // namespace
}  // namespace arenafs
