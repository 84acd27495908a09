// Where the extents of a mount go on an array with many block servers.
#include <gtest/gtest.h>

#include <map>

#include "base/counter.h"
#include "protocol/extent_format.h"
#include "tests/simulation/scenario.h"

namespace arenafs {
namespace {

constexpr uint64_t kStripedServerCount = 16;

class StripingTest : public testing::Test {
 protected:
  void start_cluster(uint64_t server_count = kStripedServerCount,
                     uint64_t arena_size = 16 * kMiB) {
    scenario_.emplace(ClusterOptions{.block_server_count = server_count,
                                     .client_count = 2,
                                     .arena_size = arena_size});
    // Every LUN must be registered before the first grant.
    scenario_->simulation.advance_clock(2s);
  }

  Node& get_writer() { return *scenario_->clients[0]; }

  // Returns the number of extents on each LUN that has any.
  std::map<LunId, uint64_t> count_extents() const {
    std::map<LunId, uint64_t> counts;
    for (const auto& [address, length] :
         scenario_->checkers.array.get_referenced_extents()) {
      ++counts[get_lun_id(address)];
    }
    return counts;
  }

  uint64_t count_open_grants() const {
    return scenario_->checkers.log.get_reference_state()
        .get_state()
        ->indexes.open_grants.size();
  }

  // Returns each size that the other mount sees while one mount writes a file.
  std::set<uint64_t> observe_sizes(uint64_t write_count, uint64_t write_size) {
    const auto write_file = [&]() -> Task<Result<void>> {
      RecordedClient& client = *get_writer().client;
      CO_ASSIGN_OR_RETURN(OpenFile file,
                          co_await create_and_write(client, "f", write_size));
      for (uint64_t index = 1; index < write_count; ++index) {
        CO_RETURN_IF_ERROR(
            co_await client.write(file, index * write_size, write_size));
      }
      co_return co_await client.close_file(file);
    };
    const auto result =
        scenario_->simulation.start_task(*get_writer().process, write_file());
    std::set<uint64_t> sizes;
    EXPECT_TRUE(scenario_->cluster.wait_until(
        [&] {
          const metadata::State& state =
              *scenario_->checkers.log.get_reference_state().get_state();
          for (const auto& [inode_id, inode] : state.inodes.get_rows()) {
            if (inode_id != kRootInodeId) sizes.insert(inode.size);
          }
          return result->has_value();
        },
        60s));
    EXPECT_FALSE((*result)->has_error());
    return sizes;
  }

  void TearDown() override { EXPECT_EQ(scenario_->finish_run(), ""); }

  std::optional<Scenario> scenario_;
};

TEST_F(StripingTest, FirstFileOfMountIsOnMostServers) {
  start_cluster();
  for (const Node* server : scenario_->block_servers)
    scenario_->simulation.get_network().limit_bandwidth(server->name,
                                                        100 * kMiB);
  EXPECT_EQ(observe_sizes(12, kMiB), (std::set<uint64_t>{0, 12 * kMiB}));
  EXPECT_GE(count_extents().size(), 10);
}

TEST_F(StripingTest, SmallFilesReachMoreServersThanMountHasGrants) {
  start_cluster(/*server_count=*/20);
  for (int index = 0; index < 400; ++index) {
    ASSERT_FALSE(
        scenario_->publish(get_writer(), std::to_string(index), 8).has_error());
  }
  const std::map<LunId, uint64_t> counts = count_extents();
  EXPECT_GT(counts.size(), 16);
  for (const auto& [lun_id, count] : counts) EXPECT_LE(count, 40);
}

TEST_F(StripingTest, IdleMountReleasesItsFurtherGrants) {
  start_cluster();
  ASSERT_FALSE(scenario_->publish(get_writer(), "f", 2 * kMiB).has_error());
  scenario_->simulation.advance_clock(1s);
  EXPECT_EQ(count_open_grants(), 16);
  scenario_->simulation.advance_clock(31s);
  EXPECT_EQ(count_open_grants(), 4);
}

TEST_F(StripingTest, SlowServerGetsFewerStripes) {
  start_cluster();
  for (const Node* server : scenario_->block_servers) {
    scenario_->simulation.get_network().limit_bandwidth(
        server->name,
        server == scenario_->block_servers[0] ? 5 * kMiB : 20 * kMiB);
  }
  observe_sizes(128, kMiB);
  EXPECT_LE(count_extents()[LunId{0}], 4);
}

TEST_F(StripingTest, SlowServerCausesNoEarlyPurgeOfTrash) {
  scenario_.emplace(
      ClusterOptions{.block_server_count = 4,
                     .client_count = 1,
                     .arena_size = 2 * kMiB,
                     .arenas_per_lun = 32,
                     .metadata_server = {.initial_trash_seconds = 3600}});
  for (uint64_t rate = 0; const Node* server : scenario_->block_servers) {
    scenario_->simulation.get_network().limit_bandwidth(server->name,
                                                        rate += 2 * kMiB);
  }
  const uint64_t purge_count = get_counter("metadata_server.trash_purged");
  // The files fill 85% of the volume.
  for (int index = 0; index < 216; ++index) {
    ASSERT_FALSE(
        scenario_->publish(get_writer(), "f", kMiB - kBlockSize).has_error());
    const Result<void> removed = scenario_->cluster.run_task(
        get_writer(), get_writer().client->remove_entry(
                          {.name = "f"}, /*is_directory=*/false));
    ASSERT_FALSE(removed.has_error());
  }
  EXPECT_EQ(get_counter("metadata_server.trash_purged"), purge_count);
  // The two fastest LUNs, of 64 MiB each, are over 90% full.
  for (const LunId lun_id : {LunId{2}, LunId{3}})
    EXPECT_GE(count_extents()[lun_id], 58);
}

TEST_F(StripingTest, OnlyStripesOfFailedServerAreSentAgain) {
  start_cluster();
  ASSERT_FALSE(scenario_->publish(get_writer(), "g", 2 * kMiB).has_error());
  scenario_->checkers.are_faults_expected = true;
  scenario_->block_links(get_writer(), {scenario_->block_servers[3]});
  const uint64_t start_size = get_counter("client.abandoned_write_bytes");
  observe_sizes(32, kMiB);
  const uint64_t size =
      get_counter("client.abandoned_write_bytes") - start_size;
  EXPECT_GT(size, 0);
  EXPECT_LE(size, 3 * get_footprint(kMiB));
  scenario_->simulation.get_network().heal();
}

TEST_F(StripingTest, CommitsOfStripesEndAtEndsOfWrites) {
  constexpr uint64_t kWriteSize = 900 * kKiB;
  start_cluster();
  const std::set<uint64_t> sizes = observe_sizes(40, kWriteSize);
  EXPECT_GT(sizes.size(), 2);
  for (const uint64_t size : sizes) EXPECT_EQ(size % kWriteSize, 0);
}

TEST_F(StripingTest, WriteThatNeedsSeveralGrantsIsCommittedWhole) {
  constexpr uint64_t kWriteSize = 900 * kKiB;
  start_cluster(/*server_count=*/2, /*arena_size=*/kMiB);
  for (const uint64_t size : observe_sizes(8, kWriteSize))
    EXPECT_EQ(size % kWriteSize, 0);
}

}  // namespace
}  // namespace arenafs
