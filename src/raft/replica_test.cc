#include "raft/replica.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/counter.h"
#include "net/channel.h"
#include "raft/core/membership_change.h"
#include "raft/raft.pb.h"
#include "raft/storage/record.h"
#include "raft/test_group.h"

namespace arenafs::raft {
namespace {

using Node = TestGroup::Node;
using testing::HasSubstr;

Task<bool> resign_leadership(Node node) {
  co_await node.replica->resign(node.process->get_time() + 1s);
  co_return true;
}

class ReplicaTest : public testing::Test {
 protected:
  void TearDown() override {
    EXPECT_THAT(group_->history.get_violations(), testing::IsEmpty());
  }

  Node& start_group(size_t member_count, ReplicaOptions options = {},
                    SimulationOptions simulation_options = {}) {
    group_.emplace(member_count, simulation_options, std::move(options));
    group_->start_stopped_nodes();
    CHECK(group_->commit_command(20s) && group_->wait_until_converged());
    return *group_->find_leader();
  }
  Node& get_next_node(const Node& node) {
    std::vector<Node>& nodes = group_->nodes;
    return nodes[(&node - nodes.data() + 1) % nodes.size()];
  }
  void commit_commands(int command_count) {
    for (int count = 0; count < command_count; ++count) {
      ASSERT_TRUE(group_->commit_command());
    }
  }

  Result<void> format_directory(const ReplicaOptions& options, bool force) {
    Simulation& simulation = group_->simulation;
    SimulatedProcess& process = simulation.start_process(options.name);
    const Result<void> check = simulation.run_task(
        process, check_replica_formattable(process, options, force));
    Result<void> result =
        simulation.run_task(process, format_replica(process, options, force));
    EXPECT_EQ(check.has_error(), result.has_error());
    return result;
  }
  Result<void> open_directory(const Node& node, const ReplicaOptions& options) {
    Simulation& simulation = group_->simulation;
    SimulatedProcess& process = simulation.start_process(node.name);
    auto& replica = process.create_object<Replica>(
        process, options, TestGroup::kClusterKey,
        process.create_object<Server>(process, TestGroup::kClusterKey, ""),
        process.create_object<TestWatermarkStore>(simulation, process,
                                                  group_->array),
        process.create_object<TestApplication>(group_->history));
    Result<void> result = simulation.run_task(process, replica.start());
    process.crash();
    return result;
  }

  std::optional<TestGroup> group_;
};

TEST_F(ReplicaTest, FailoverTakesUnder800MillisecondsOfSimulatedTime) {
  for (const uint64_t seed : get_test_seeds(30)) {
    Node& leader = start_group(3, {}, {.seed = seed});
    if (seed % 2 == 0) {
      leader.process->pause();
    } else {
      group_->kill_node(leader);
    }
    EXPECT_TRUE(group_->commit_command(780ms)) << "seed=" << seed;
  }
}

TEST_F(ReplicaTest, ReplicaStopsBeforeAnUnsupportedCommand) {
  Node& follower = get_next_node(start_group(3));
  const uint64_t applied_index = follower.replica->get_status().applied_index;
  follower.application->reject_commands();
  commit_commands(3);
  group_->simulation.advance_clock(2s);
  const ReplicaStatus status = follower.replica->get_status();
  EXPECT_EQ(status.applied_index, applied_index);
  EXPECT_THAT(status.recovery_reason, HasSubstr("unsupported command"));
}

TEST_F(ReplicaTest, PauseOfAllReplicasCausesNoElection) {
  Node& leader = start_group(3);
  const uint64_t term = leader.replica->get_status().term;
  for (Node& node : group_->nodes) node.process->pause();
  group_->simulation.advance_clock(10s);
  EXPECT_FALSE(leader.replica->is_leader_healthy());
  for (Node& node : group_->nodes) {
    if (&node != &leader) node.process->resume();
  }
  group_->simulation.advance_clock(100ms);
  leader.process->resume();
  commit_commands(1);
  group_->simulation.advance_clock(2s);
  EXPECT_EQ(group_->history.get_last_term(), term);
  EXPECT_TRUE(leader.replica->is_leader_healthy());
}

TEST_F(ReplicaTest, StalledDisksDelayCommitsButNotConfirmations) {
  Node& leader = start_group(3);
  const uint64_t term = leader.replica->get_status().term;
  for (Node& node : group_->nodes) group_->get_disk(node).stall();
  EXPECT_FALSE(group_->commit_command(30s));
  EXPECT_FALSE(leader.replica->is_leader_healthy());
  EXPECT_FALSE(
      group_->simulation
          .run_task(*leader.process, leader.replica->confirm_leadership(), 5ms)
          .has_error());
  for (Node& node : group_->nodes) group_->get_disk(node).resume();
  group_->simulation.advance_clock(2s);
  commit_commands(1);
  EXPECT_EQ(group_->history.get_last_term(), term);
}

TEST_F(ReplicaTest, ElectsLeaderWhenEachLogWriteExceedsElectionTimeout) {
  Node& leader = start_group(3);
  for (Node& node : group_->nodes) {
    group_->get_disk(node).get_options() = {.min_latency = 120ms,
                                            .max_latency = 140ms};
  }
  group_->kill_node(leader);
  EXPECT_TRUE(group_->commit_command(6s));
}

TEST_F(ReplicaTest, ReadsFailOnceIsolatedLeaderStepsDown) {
  Node& leader = start_group(3);
  group_->simulation.get_network().isolate_machine(leader.name);
  EXPECT_TRUE(
      group_->simulation
          .run_task(*leader.process, leader.replica->wait_for_read_index(), 1s)
          .has_error(ErrorCode::kNotLeader));
  EXPECT_TRUE(leader.replica->propose("a").has_error(ErrorCode::kNotLeader));
  EXPECT_EQ(leader.application->get_leader_term(), 0);
}

TEST_F(ReplicaTest, TransfersLeadershipToNamedFollower) {
  Node& leader = start_group(5);
  Node& target = get_next_node(get_next_node(leader));
  EXPECT_TRUE(leader.replica->transfer_leadership("unknown").has_error());
  ASSERT_FALSE(leader.replica->transfer_leadership(target.name).has_error());
  group_->simulation.advance_clock(100ms);
  EXPECT_EQ(group_->find_leader(), &target);
  EXPECT_EQ(leader.replica->get_status().leader_name, target.name);
}

TEST_F(ReplicaTest, ResigningLeaderIsSucceededBeforeElectionTimeout) {
  Node& leader = start_group(3);
  const Duration start_time = group_->simulation.get_time();
  group_->simulation.start_task(*leader.process, resign_leadership(leader));
  group_->simulation.advance_clock(50ms);
  group_->kill_node(leader);
  ASSERT_TRUE(group_->commit_command());
  EXPECT_LT(group_->simulation.get_time() - start_time, 100ms);
}

TEST_F(ReplicaTest, ConfigurationSurvivesSnapshotsAndRemovedReplicaIsRefused) {
  group_.emplace(3, SimulationOptions(),
                 ReplicaOptions{.min_snapshot_log_size = 8 * kKiB,
                                .segment_size = 4 * kKiB},
                 /*spare_count=*/1);
  group_->start_stopped_nodes();
  commit_commands(1);
  Node& leader = *group_->find_leader();
  Node& spare = group_->nodes[3];
  Node& removed = group_->nodes[&leader == group_->nodes.data() ? 1 : 0];
  const auto run_step = [&](const ChangeStep& step) {
    group_->simulation
        .run_task(*leader.process,
                  leader.replica->change_configuration(*step.get_value()))
        .get_value();
    commit_commands(200);
    group_->simulation.advance_clock(500ms);
  };
  group_->simulation.advance_clock(500ms);
  for (int count = 0; count < 2; ++count) {
    run_step(plan_replica_addition(leader.replica->get_configuration(),
                                   {spare.name, spare.name + ":1"}));
  }
  run_step(
      plan_replica_removal(leader.replica->get_configuration(), removed.name));
  const std::string expected_configuration =
      leader.replica->get_configuration().DebugString();

  // Every configuration file still lists the founders.
  for (Node& node : group_->nodes) group_->cut_power(node);
  group_->get_disk(spare).wipe();
  group_->start_stopped_nodes();
  commit_commands(1);
  group_->simulation.advance_clock(5s);
  const uint64_t term = group_->history.get_last_term();
  group_->simulation.advance_clock(10s);
  EXPECT_EQ(group_->history.get_last_term(), term);
  EXPECT_GT(spare.replica->get_status().snapshot_index, 0);
  EXPECT_EQ(spare.replica->get_configuration().DebugString(),
            expected_configuration);
  EXPECT_THAT(removed.replica->get_status().recovery_reason,
              HasSubstr("not a member"));
}

TEST_F(ReplicaTest, EmptyDirectoryIsFilledFromSnapshot) {
  Node& leader = start_group(
      3, {.min_snapshot_log_size = 8 * kKiB, .segment_size = 32 * kKiB});
  commit_commands(1000);
  EXPECT_LT(group_->get_disk(leader).get_file_paths().size(), 50);
  const uint64_t install_count = get_counter("raft.snapshot_installed");
  Node& follower = get_next_node(leader);
  group_->cut_power(follower);
  group_->get_disk(follower).wipe();
  group_->start_node(follower);
  EXPECT_TRUE(group_->wait_until_converged());
  EXPECT_GT(get_counter("raft.snapshot_installed"), install_count);
}

TEST_F(ReplicaTest, LargeStateHasShortReplayAndKeepsLogForStoppedFollower) {
  Node& leader = start_group(
      3, {.min_snapshot_log_size = 8 * kKiB, .segment_size = 4 * kKiB});
  group_->history.snapshot_padding_size = 2 * kMiB;
  commit_commands(100);
  group_->simulation.advance_clock(200ms);
  group_->kill_node(get_next_node(leader));
  for (int round = 0; round < 10; ++round) {
    for (int count = 0; count < 500; ++count) {
      leader.replica->propose("command").get_value();
    }
    group_->simulation.advance_clock(200ms);
    const ReplicaStatus status = leader.replica->get_status();
    EXPECT_LT(status.applied_index - status.snapshot_index, 1100);
  }
  const uint64_t install_count = get_counter("raft.snapshot_installed");
  group_->start_stopped_nodes();
  EXPECT_TRUE(group_->wait_until_converged());
  EXPECT_EQ(get_counter("raft.snapshot_installed"), install_count);
}

TEST_F(ReplicaTest, FirstReplicaThatHasReplayedLeadsAfterTotalPowerLoss) {
  // A batch ends with its segment, so a replay takes over 100 batch delays.
  start_group(3, {.segment_size = 4 * kKiB});
  commit_commands(100);
  for (Node& fast_node : group_->nodes) {
    ASSERT_TRUE(group_->wait_until_converged());
    for (Node& node : group_->nodes) group_->cut_power(node);
    group_->start_stopped_nodes();
    for (Node& node : group_->nodes) {
      node.application->delay_batches(*node.process,
                                      &node == &fast_node ? 20ms : 100ms);
    }
    ASSERT_TRUE(group_->simulation.wait_until(
        [&] { return group_->find_leader() != nullptr; }, 8s))
        << group_->describe_nodes();
    EXPECT_EQ(group_->find_leader(), &fast_node);
    group_->simulation.advance_clock(30s);
  }
}

TEST_F(ReplicaTest, FollowerCatchesUpAfterSlowSnapshotTransfer) {
  Node& leader = start_group(
      3, {.min_snapshot_log_size = 8 * kKiB, .segment_size = 32 * kKiB});
  group_->history.snapshot_padding_size = 256 * kKiB;
  commit_commands(1000);
  Node& follower = get_next_node(leader);
  group_->cut_power(follower);
  group_->get_disk(follower).wipe();
  // Each chunk takes a round trip, so a transfer outlasts several snapshots.
  NetworkOptions& network = group_->simulation.get_network().get_options();
  network.min_latency = network.max_latency = 30ms;
  const uint64_t install_count = get_counter("raft.snapshot_installed");
  group_->start_node(follower);
  for (int count = 0; count < 4000; ++count) {
    leader.replica->propose("command").get_value();
    group_->simulation.advance_clock(2ms);
  }
  EXPECT_EQ(get_counter("raft.snapshot_installed"), install_count + 1);
  EXPECT_EQ(follower.replica->get_status().recovery_reason, "");
}

TEST_F(ReplicaTest, ReplicatesCommandsOfMaximumSize) {
  Node& leader = start_group(
      3, {.log_cache_size = 0, .max_backlog_size = 3 * kMaxRecordSize});
  group_->kill_node(get_next_node(leader));
  Replica& replica = *leader.replica;
  const std::string command(kMaxRecordSize, 'x');
  EXPECT_TRUE(replica.propose("").has_error(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      replica.propose(command + "x").has_error(ErrorCode::kInvalidArgument));
  for (int count = 0; count < 3; ++count) replica.propose(command).get_value();
  EXPECT_TRUE(replica.propose("a").has_error(ErrorCode::kBusy));
  group_->simulation.advance_clock(1s);
  commit_commands(1);
  group_->start_stopped_nodes();
  EXPECT_TRUE(group_->wait_until_converged());
}

TEST_F(ReplicaTest, WatermarkRevealsRollbackOfMajority) {
  Node& leader = start_group(3);
  Node& first = get_next_node(leader);
  Node& second = get_next_node(first);
  const SimulatedDisk::Image first_image = group_->get_disk(first).copy_image();
  commit_commands(10);
  group_->simulation.advance_clock(200ms);
  for (Node& node : group_->nodes) group_->cut_power(node);
  group_->get_disk(first).restore_image(first_image);
  group_->get_disk(second).wipe();
  group_->start_node(first);
  group_->start_node(second);
  EXPECT_FALSE(group_->commit_command(10s));
  EXPECT_THAT(first.replica->get_status().recovery_reason,
              HasSubstr("reached the watermark"));
  group_->start_node(leader);
  commit_commands(1);
  EXPECT_TRUE(group_->wait_until_converged());
}

TEST_F(ReplicaTest, SoleReplicaWithCorruptLogWaitsAndSaysWhy) {
  Node& node = start_group(1);
  group_->cut_power(node);
  group_->get_disk(node)
      .find_file("/raft/log-000000000001")
      ->flip_bit(kBlockSize + 18);
  group_->start_node(node);
  EXPECT_FALSE(group_->commit_command(10s));
  EXPECT_THAT(node.replica->get_status().recovery_reason, HasSubstr("damaged"));
}

TEST_F(ReplicaTest, VerificationReportsDamageOfEachFile) {
  Node& node = start_group(
      1, {.min_snapshot_log_size = 8 * kKiB, .segment_size = 4 * kKiB});
  commit_commands(100);
  group_->simulation.advance_clock(1s);
  const auto get_health_error = [&] {
    node.replica->request_file_verification(/*log_index=*/7);
    node.replica->request_file_verification(/*log_index=*/8);
    EXPECT_EQ(node.replica->get_status().pending_verification_index, 7U);
    group_->simulation.advance_clock(5s);
    EXPECT_EQ(node.replica->get_status().pending_verification_index, 0U);
    return node.replica->get_status().log_problem;
  };
  SimulatedDisk& disk = group_->get_disk(node);
  ASSERT_NE(disk.find_file("/raft/snapshot"), nullptr);
  for (const std::string& path : disk.get_file_paths()) {
    if (path != "/raft/snapshot" && !path.starts_with("/raft/log-")) continue;
    ASSERT_EQ(get_health_error(), "");
    disk.find_file(path)->flip_bit(17);
    EXPECT_THAT(get_health_error(), HasSubstr(path));
    disk.find_file(path)->flip_bit(17);
  }
}

TEST_F(ReplicaTest, FailedSyncTakesReplicaOutUntilRestart) {
  Node& leader = start_group(3);
  group_->get_disk(leader).get_options().sync_error_probability = 1;
  leader.replica->propose("a").get_value();
  group_->simulation.advance_clock(1s);
  group_->get_disk(leader).get_options() = {};
  commit_commands(1);
  EXPECT_THAT(leader.replica->get_status().recovery_reason,
              HasSubstr("restart"));
  group_->kill_node(leader);
  group_->start_node(leader);
  EXPECT_TRUE(group_->wait_until_converged());
}

TEST_F(ReplicaTest, J53ReplicaDoesNotRejoinAfterAFailedSync) {
  Node& leader = start_group(3);
  group_->get_disk(leader).get_options().sync_error_probability = 1;
  leader.replica->propose("a").get_value();
  group_->simulation.advance_clock(1s);
  group_->get_disk(leader).get_options() = {};
  commit_commands(1);
  const bool has_rejoined = group_->wait_until_converged(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_rejoined), "has_rejoined");
}

TEST_F(ReplicaTest, FailedWritesAreRetriedWithoutRestart) {
  Node& node = start_group(1);
  group_->get_disk(node).get_options().write_error_probability = 1;
  EXPECT_FALSE(group_->commit_command(5s));
  group_->get_disk(node).get_options() = {};
  commit_commands(1);
  group_->simulation.advance_clock(10ms);
  // A partial write is a torn tail.
  for (int count = 0; count < 50; ++count) {
    group_->get_disk(node).get_options().write_error_probability = 1;
    EXPECT_FALSE(group_->commit_command(10ms));
    group_->get_disk(node).get_options() = {};
    group_->kill_node(node);
    group_->start_node(node);
    commit_commands(1);
    group_->simulation.advance_clock(10ms);
  }
}

TEST_F(ReplicaTest, PersistentWriteErrorTakesReplicaOutUntilRestart) {
  Node& leader = start_group(3);
  group_->get_disk(leader).get_options().write_error_probability = 1;
  leader.replica->propose("a").get_value();
  group_->simulation.advance_clock(15s);
  EXPECT_THAT(leader.replica->get_status().recovery_reason,
              HasSubstr("injected write error"));
  commit_commands(1);
  group_->get_disk(leader).get_options() = {};
  group_->kill_node(leader);
  group_->start_node(leader);
  EXPECT_TRUE(group_->wait_until_converged());
}

TEST_F(ReplicaTest, RefusesLockedAndForeignDirectories) {
  Node& node = start_group(3);
  const ReplicaOptions options = group_->get_options(node);
  EXPECT_TRUE(open_directory(node, options).has_error(ErrorCode::kBusy));
  EXPECT_TRUE(format_directory(options, true).has_error(ErrorCode::kBusy));
  group_->cut_power(node);

  std::vector<ReplicaOptions> foreign_options(2, options);
  foreign_options[0].volume_id = "other";
  foreign_options[1].name = get_next_node(node).name;
  for (const ReplicaOptions& foreign : foreign_options) {
    EXPECT_TRUE(open_directory(node, foreign)
                    .has_error(ErrorCode::kFailedPrecondition));
  }
  EXPECT_TRUE(
      format_directory(options, false).has_error(ErrorCode::kAlreadyExists));
  EXPECT_FALSE(format_directory(foreign_options[0], true).has_error());
  EXPECT_FALSE(open_directory(node, foreign_options[0]).has_error());
}

TEST_F(ReplicaTest, RefusesOtherRolesAndMalformedRequests) {
  Node& leader = start_group(3);
  wire::Request request;
  const auto call_leader = [&](Principal principal) {
    SimulatedProcess& process = group_->simulation.start_process("caller");
    auto& channel = process.create_object<Channel>(
        process,
        derive_credentials(TestGroup::kClusterKey, "volume",
                           std::move(principal)),
        leader.name + ":1");
    return group_->simulation.run_task(
        process, channel.call<wire::Response>(ServiceId::kRaft, request,
                                              process.get_time() + 1s));
  };
  const std::string follower_name = get_next_node(leader).name;
  request.set_term(100);
  const auto is_malformed = [&] {
    return call_leader({Role::kMetadataServer, follower_name})
        .has_error(ErrorCode::kInvalidArgument);
  };
  wire::Entry& entry = *request.mutable_append()->add_entries();
  entry.set_term(101);
  EXPECT_TRUE(is_malformed());
  entry.set_term(100);
  entry.mutable_command()->resize(kMaxRecordSize + 1);
  EXPECT_TRUE(is_malformed());
  request.mutable_snapshot()->mutable_position()->set_index(UINT64_MAX);
  EXPECT_TRUE(is_malformed());
  request.mutable_snapshot()->Clear();
  wire::SnapshotChunk::GetReflection()
      ->MutableUnknownFields(request.mutable_snapshot())
      ->AddLengthDelimited(/*number=*/1000)
      ->resize(kMaxRecordPayloadSize);
  EXPECT_TRUE(is_malformed());
  request.mutable_heartbeat();
  EXPECT_TRUE(call_leader({Role::kMount, follower_name})
                  .has_error(ErrorCode::kNotPermitted));
  EXPECT_TRUE(call_leader({Role::kMetadataServer, "unknown"})
                  .has_error(ErrorCode::kNotPermitted));
  EXPECT_TRUE(leader.replica->is_leader());
}

}  // namespace
}  // namespace arenafs::raft
