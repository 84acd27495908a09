// Scripted failures with the default timers. Every checker observes them too.
#include "tests/simulation/scenario.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/counter.h"
#include "protocol/extent_format.h"

namespace arenafs {
namespace {

constexpr uint64_t kFarmClientCount = 120;

class ScenarioTest : public testing::TestWithParam<uint64_t> {
 protected:
  ClusterOptions options_{.simulation = {.seed = GetParam()},
                          .arenas_per_lun = 3};
};

TEST_P(ScenarioTest, DelayedWriteIsRejectedAfterFence) {
  Scenario scenario(options_);
  Node& paused = *scenario.clients[0];
  Node& writer = *scenario.clients[1];
  ASSERT_FALSE(scenario.publish(paused, "first").has_error());
  scenario.block_links(paused, scenario.block_servers);
  OpenFile file = scenario.start_frame(paused);
  const auto flushed = scenario.simulation.start_task(
      *paused.process, paused.client->flush_file(file, /*is_closing=*/false));
  scenario.simulation.advance_clock(10ms);
  paused.process->pause();
  ASSERT_TRUE(scenario.cluster.poll_until(
      [&, deadline = scenario.simulation.get_time() + 7s] {
        return scenario.simulation.get_time() > deadline ||
               scenario.get_confirmed_fence_count() > 0;
      }));
  ASSERT_EQ(scenario.get_confirmed_fence_count(), 1U);

  // A full array forces reuse of the blocks that the queued writes target.
  Result<void> filled;
  for (int index = 0; !filled.has_error(); ++index) {
    filled = scenario.publish(writer, fmt::format("filler{}", index));
  }
  ASSERT_TRUE(filled.has_error(ErrorCode::kNoSpace));
  const uint64_t rejected_count = get_counter("block.write_rejected");
  scenario.checkers.are_faults_expected = true;
  scenario.simulation.get_network().heal();
  scenario.simulation.advance_clock(1s);
  paused.process->resume();
  scenario.simulation.advance_clock(1s);

  EXPECT_GT(get_counter("block.write_rejected"), rejected_count);
  ASSERT_TRUE(flushed->has_value());
  EXPECT_TRUE((*flushed)->has_error());
  EXPECT_TRUE(scenario.close_file(paused, file).has_error(ErrorCode::kFenced));
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, CallFailsWithinOneLeaseWithoutStore) {
  Scenario scenario(options_);
  Node& client = *scenario.clients[0];
  scenario.checkers.are_faults_expected = true;
  scenario.block_links(client, scenario.replicas);
  const Duration start_time = scenario.simulation.get_time();
  EXPECT_TRUE(
      scenario.publish(client, "name").has_error(ErrorCode::kSuspended));
  EXPECT_LE(scenario.simulation.get_time() - start_time, 6010ms);
  scenario.simulation.get_network().heal();
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, CloseFailsAtOperationTimeoutWithoutArray) {
  Scenario scenario(options_);
  Node& client = *scenario.clients[0];
  scenario.checkers.are_faults_expected = true;
  scenario.block_links(client, scenario.block_servers);
  const Duration start_time = scenario.simulation.get_time();
  EXPECT_TRUE(scenario.publish(client, "name").has_error(ErrorCode::kTimeout));
  EXPECT_LE(scenario.simulation.get_time() - start_time, 61s);
  scenario.simulation.get_network().heal();
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, LeaderCrashStallsForAtMostTwoSeconds) {
  Scenario scenario(options_);
  ASSERT_FALSE(scenario.publish(*scenario.clients[0], "before").has_error());
  Node& leader = *scenario.cluster.find_leader();
  leader.process->crash();
  const Duration start_time = scenario.simulation.get_time();
  EXPECT_FALSE(scenario.publish(*scenario.clients[0], "after").has_error());
  EXPECT_LE(scenario.simulation.get_time() - start_time, 2s);
  scenario.cluster.start_node(leader);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, WritesAvoidCrashedBlockServer) {
  Scenario scenario(options_);
  Node& client = *scenario.clients[0];
  const OpenFile file = scenario.start_frame(client);
  scenario.simulation.lose_power(scenario.block_servers[0]->name);
  EXPECT_FALSE(scenario.close_file(client, file).has_error());
  for (const char* name : {"first", "second", "third"}) {
    EXPECT_FALSE(scenario.publish(client, name).has_error());
  }
  scenario.cluster.start_node(*scenario.block_servers[0]);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, RolledBackReplicaWaitsForOnlyOtherCopy) {
  Scenario scenario(options_);
  ASSERT_FALSE(scenario.publish(*scenario.clients[0], "early").has_error());
  Node& leader = *scenario.cluster.find_leader();
  std::vector<Node*> followers = scenario.replicas;
  std::erase(followers, &leader);
  Node& rolled_back = *followers[0];
  SimulatedDisk& disk = scenario.simulation.get_disk(rolled_back.name);
  scenario.simulation.get_network().isolate_machine(followers[1]->name);
  const SimulatedDisk::Image old_image = disk.copy_image();
  ASSERT_FALSE(scenario.publish(*scenario.clients[0], "late").has_error());

  scenario.checkers.are_faults_expected = true;
  scenario.simulation.get_network().reset_connections(leader.name);
  scenario.simulation.lose_power(leader.name);
  scenario.simulation.lose_power(rolled_back.name);
  disk.restore_image(old_image);
  scenario.cluster.start_node(rolled_back);
  scenario.simulation.get_network().heal();
  EXPECT_FALSE(scenario.cluster.wait_until(
      [&] { return scenario.cluster.find_leader() != nullptr; }, 20s));

  scenario.cluster.start_node(leader);
  ASSERT_TRUE(scenario.cluster.wait_until_clients_live(10s));
  Node& reader = *scenario.clients[1];
  EXPECT_FALSE(
      scenario.cluster.run_task(reader, read_file(*reader.client, "late"))
          .has_error());
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, RolledBackLunServesNoWrongByte) {
  options_.block_server_count = 1;
  Scenario scenario(options_);
  Node& server = *scenario.block_servers[0];
  SimulatedDisk& disk = scenario.simulation.get_disk(server.name);
  const SimulatedDisk::Image old_image = disk.copy_image();
  ASSERT_FALSE(scenario.publish(*scenario.clients[0], "lost").has_error());
  scenario.simulation.lose_power(server.name);
  disk.restore_image(old_image);
  scenario.checkers.array.allow_damage();
  scenario.cluster.start_node(server);
  ASSERT_TRUE(scenario.cluster.wait_until(
      [&] {
        return server.has_started &&
               std::ranges::any_of(
                   server.block_server->get_status().lun_healths(),
                   [](const auto& lun) {
                     return lun.problem().find("outdated copy") !=
                            std::string::npos;
                   });
      },
      10s));
  scenario.cluster.accept_data_loss(server);
  Node& reader = *scenario.clients[1];
  EXPECT_TRUE(
      scenario.cluster.run_task(reader, read_file(*reader.client, "lost"))
          .has_error(ErrorCode::kChecksumMismatch));
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, FenceIsConfirmedOnlyAfterAdmittedWrite) {
  options_.block_server_count = 1;
  Scenario scenario(options_);
  Node& paused = *scenario.clients[0];
  ASSERT_FALSE(scenario.publish(paused, "first").has_error());
  OpenFile file = scenario.start_frame(paused);
  SimulatedDisk& disk =
      scenario.simulation.get_disk(scenario.block_servers[0]->name);
  disk.stall();
  scenario.simulation.start_task(
      *paused.process, paused.client->flush_file(file, /*is_closing=*/false));
  scenario.simulation.advance_clock(10ms);
  paused.process->pause();
  scenario.simulation.advance_clock(10s);
  EXPECT_EQ(scenario.checkers.log.get_fence_count(), 1U);
  EXPECT_EQ(scenario.get_confirmed_fence_count(), 0U);

  scenario.checkers.are_faults_expected = true;
  disk.resume();
  paused.process->resume();
  scenario.simulation.advance_clock(1s);
  EXPECT_EQ(scenario.get_confirmed_fence_count(), 1U);
  EXPECT_TRUE(scenario.close_file(paused, file).has_error());
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, ClosedFileSurvivesPowerLossOfArray) {
  Scenario scenario(options_);
  ASSERT_FALSE(scenario.publish(*scenario.clients[0], "frame").has_error());
  for (Node* server : scenario.block_servers) {
    scenario.simulation.lose_power(server->name);
    scenario.cluster.start_node(*server);
  }
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, FlippedDataBitFailsRead) {
  Scenario scenario(options_);
  const uint64_t address = scenario.publish_extent("frame");
  scenario.checkers.array.allow_damage();
  scenario.cluster.find_lun_file(get_lun_id(address))
      ->flip_bit(get_lun_offset(address));
  EXPECT_TRUE(scenario.read(*scenario.clients[1], "frame")
                  .has_error(ErrorCode::kChecksumMismatch));
  EXPECT_EQ(scenario.finish_run(), "");
}

// The misdirected data matches the checksum table that is written with it.
TEST_P(ScenarioTest, MisdirectedExtentFailsRead) {
  Scenario scenario(options_);
  const uint64_t source = scenario.publish_extent("source");
  const uint64_t target = scenario.publish_extent("target");
  scenario.checkers.array.allow_damage();
  const Buffer contents = Buffer::allocate(get_footprint(kFrameLength));
  scenario.cluster.find_lun_file(get_lun_id(source))
      ->read(get_lun_offset(source), contents.get_span());
  scenario.cluster.find_lun_file(get_lun_id(target))
      ->write(get_lun_offset(target), contents);
  EXPECT_TRUE(scenario.read(*scenario.clients[1], "target")
                  .has_error(ErrorCode::kChecksumMismatch));
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, RetryAfterLostReplyAppliesOnce) {
  Scenario scenario(options_);
  Node& client = *scenario.clients[0];
  ASSERT_FALSE(scenario.publish(client, "first").has_error());
  SimulatedNetwork& network = scenario.simulation.get_network();
  network.block_link(scenario.cluster.find_leader()->name, client.name);
  const auto created = scenario.simulation.start_task(
      *client.process, client.client->create_node({.name = "new"}, S_IFDIR));
  scenario.simulation.advance_clock(100ms);
  network.reset_connections(client.name);
  network.heal();
  ASSERT_TRUE(
      scenario.cluster.poll_until([&] { return created->has_value(); }));
  EXPECT_FALSE((*created)->has_error());
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, CreateWaitsForUnreachableCacheHolder) {
  Scenario scenario(options_);
  Node& holder = *scenario.clients[1];
  // The first lookup also makes the client renew its cache lease.
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(
        scenario.look_up(holder, "frame").has_error(ErrorCode::kNotFound));
    scenario.simulation.advance_clock(10ms);
  }
  scenario.simulation.get_network().isolate_machine(holder.name);
  ASSERT_FALSE(scenario.publish(*scenario.clients[0], "frame").has_error());
  scenario.simulation.schedule_after(
      10ms, [&] { scenario.simulation.get_network().heal(); });
  EXPECT_FALSE(scenario.look_up(holder, "frame").has_error());
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(ScenarioTest, FailedCreateTakesNoEffectAfterLaterLookup) {
  Scenario scenario(options_);
  Node& client = *scenario.clients[0];
  ASSERT_FALSE(scenario.publish(client, "first").has_error());
  scenario.checkers.are_faults_expected = true;
  // The create stays in the leader's log, and reads need no disk.
  for (const Node* node : scenario.replicas) {
    scenario.simulation.get_disk(node->name).stall();
  }
  ASSERT_TRUE(scenario.publish(client, "late").has_error(ErrorCode::kTimeout));
  scenario.simulation.schedule_after(1s, [&] {
    for (const Node* node : scenario.replicas) {
      scenario.simulation.get_disk(node->name).resume();
    }
  });
  const bool was_absent = scenario.look_up(client, "late").has_error();
  scenario.simulation.advance_clock(5s);
  EXPECT_EQ(scenario.look_up(client, "late").has_error(), was_absent);
  EXPECT_EQ(scenario.finish_run(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScenarioTest,
                         testing::ValuesIn(get_test_seeds(10)));

// A farm in which every client has a file with accepted data.
class FarmTest : public testing::Test {
 protected:
  FarmTest() {
    for (Node* node : scenario_.clients) {
      files_.push_back(scenario_.start_frame(*node, kBlockSize));
    }
  }

  // Adds accepted data, then runs `inject` and `repair` `duration` apart.
  void run_outage(Duration duration, const std::function<void()>& inject,
                  const std::function<void()>& repair) {
    for (size_t index = 0; index < files_.size(); ++index) {
      Node& node = *scenario_.clients[index];
      ASSERT_FALSE(
          scenario_.cluster
              .run_task(node, node.client->write(files_[index], {}, kCellSize))
              .has_error());
    }
    inject();
    scenario_.simulation.advance_clock(duration);
    repair();
    scenario_.simulation.advance_clock(8s);
    ASSERT_EQ(scenario_.checkers.log.get_fence_count(), 0U);
  }

  void close_files(size_t first_index) {
    for (size_t index = first_index; index < files_.size(); ++index) {
      EXPECT_FALSE(
          scenario_.close_file(*scenario_.clients[index], files_[index])
              .has_error());
    }
  }

  void expect_no_loss() {
    close_files(0);
    EXPECT_EQ(scenario_.finish_run(), "");
    EXPECT_EQ(scenario_.checkers.log.get_fence_count(), 0U);
    EXPECT_EQ(scenario_.checkers.log.get_revocation_count(), 0U);
  }

  static constexpr std::array<Duration, 4> kDurations = {1s, 5s, 10s, 30s};
  Scenario scenario_{{.simulation = {.seed = get_test_seeds(1).front()},
                      .client_count = kFarmClientCount,
                      .arenas_per_lun = 4 * kFarmClientCount}};
  std::vector<OpenFile> files_;
};

TEST_F(FarmTest, PausedLeaderFencesNobody) {
  for (const Duration duration : kDurations) {
    SimulatedProcess& leader = *scenario_.cluster.find_leader()->process;
    run_outage(
        duration, [&] { leader.pause(); }, [&] { leader.resume(); });
  }
  expect_no_loss();
}

TEST_F(FarmTest, PausedStoreFencesNobody) {
  for (const Duration duration : kDurations) {
    run_outage(
        duration,
        [&] {
          for (Node* node : scenario_.replicas) node->process->pause();
        },
        [&] {
          for (Node* node : scenario_.replicas) node->process->resume();
        });
  }
  expect_no_loss();
}

TEST_F(FarmTest, StalledStoreDisksFenceNobody) {
  Simulation& simulation = scenario_.simulation;
  for (const Duration duration : kDurations) {
    run_outage(
        duration,
        [&] {
          for (Node* node : scenario_.replicas) {
            simulation.get_disk(node->name).stall();
          }
        },
        [&] {
          for (Node* node : scenario_.replicas) {
            simulation.get_disk(node->name).resume();
          }
        });
  }
  expect_no_loss();
}

TEST_F(FarmTest, MassExpiryDelayOutlastsLateRenewals) {
  const uint64_t delayed_fence_count =
      get_counter("metadata_server.fence_braked");
  for (const Duration duration : {10s, 30s}) {
    run_outage(
        duration,
        [&] {
          for (Node* node : std::span(scenario_.clients).first(60)) {
            scenario_.block_links(*node, scenario_.replicas);
          }
        },
        [&] { scenario_.simulation.get_network().heal(); });
  }
  EXPECT_GE(get_counter("metadata_server.fence_braked"),
            delayed_fence_count + 120);
  expect_no_loss();
}

TEST_F(FarmTest, MassDeathFencesOnlyTheDead) {
  constexpr size_t kDeadCount = 40;
  const auto dead_nodes = std::span(scenario_.clients).first(kDeadCount);
  for (Node* node : dead_nodes) scenario_.simulation.lose_power(node->name);
  int round = 0;
  ASSERT_TRUE(scenario_.cluster.poll_until([&] {
    Node& node = *scenario_.clients[kDeadCount + round % 80];
    EXPECT_FALSE(
        scenario_.publish(node, fmt::format("frame{}", round++), kCellSize)
            .has_error());
    scenario_.simulation.advance_clock(1s);
    return scenario_.get_confirmed_fence_count() >= kDeadCount;
  }));
  close_files(kDeadCount);
  for (Node* node : dead_nodes) scenario_.cluster.start_node(*node);
  EXPECT_EQ(scenario_.finish_run(), "");
  EXPECT_EQ(scenario_.checkers.log.get_fence_count(), kDeadCount);
}

}  // namespace
}  // namespace arenafs
