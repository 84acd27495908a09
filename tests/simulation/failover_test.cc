// Scripted failures of block servers that share their LUNs.
#include <gtest/gtest.h>

#include "base/counter.h"
#include "net/channel.h"
#include "tests/simulation/path_faults.h"
#include "tests/simulation/scenario.h"

namespace arenafs {
namespace {

class FailoverTest : public testing::TestWithParam<uint64_t> {
 protected:
  Scenario& start_cluster(FenceMethod fence) {
    Scenario& started =
        scenario_.emplace(ClusterOptions{.simulation = {.seed = GetParam()},
                                         .arenas_per_lun = 4,
                                         .direct_io = true,
                                         .fence = fence,
                                         .timers = {.failback_delay = 5s}});
    started.simulation.advance_clock(2s);
    started.checkers.are_faults_expected = true;
    return started;
  }
  proto::Lun get_lun(LunId lun_id) const {
    return scenario_->checkers.log.get_reference_state()
        .find_lun(lun_id)
        .value_or(proto::Lun());
  }
  // Each frame also reads an "old" one. Returns the longest duration of both.
  Duration publish_frames(const std::string& prefix) {
    Duration max_duration{};
    for (int index = 0; index < 4; ++index) {
      const Duration start_time = scenario_->simulation.get_time();
      EXPECT_FALSE(scenario_
                       ->publish(*scenario_->clients[0],
                                 fmt::format("{}{}", prefix, index))
                       .has_error());
      Node& reader = *scenario_->clients[prefix == "old" ? 1 : 2];
      EXPECT_FALSE(
          scenario_->read(reader, fmt::format("old{}", index)).has_error());
      max_duration =
          std::max(max_duration, scenario_->simulation.get_time() - start_time);
    }
    return max_duration;
  }
  // Stalls the disk of block0 with a write of client0, and pauses block0.
  void hold_write() {
    Node& server = *scenario_->block_servers[0];
    Node& client = *scenario_->clients[0];

    scenario_->simulation.get_disk(server.name).stall();
    const auto published = scenario_->simulation.start_task(
        *client.process, publish_file(*client.client, "held", 2 * kMiB));
    scenario_->simulation.advance_clock(200ms);
    server.process->pause();
    ASSERT_TRUE(
        scenario_->cluster.poll_until([&] { return published->has_value(); }));
    ASSERT_FALSE((*published)->has_error());
    // The member can have sent the data elsewhere before the move.
    ASSERT_TRUE(scenario_->cluster.wait_until(
        [&] { return get_lun(LunId{0}).server_name() == "block1"; }, 3s));
  }
  void release_write() {
    scenario_->simulation.get_disk("block0").resume();
    scenario_->block_servers[0]->process->resume();
    scenario_->simulation.advance_clock(1s);
  }
  std::function<void()> start_fault(PathFault fault,
                                    const std::string& server_name = "block0") {
    std::vector<std::string> mount_names;
    for (const Node* node : scenario_->clients)
      mount_names.push_back(node->name);
    return start_path_fault(scenario_->simulation, fault, server_name,
                            mount_names);
  }
  // The writers whose arenas are in quarantine, on both LUNs.
  int count_unreleased_writers() const {
    return get_lun(LunId{0}).unfenced_writers_size() +
           get_lun(LunId{1}).unfenced_writers_size();
  }
  // Frees the space of hold_write(), and writes without filling the volume.
  void replace_held_file() {
    Node& client = *scenario_->clients[0];
    ASSERT_FALSE(scenario_->cluster
                     .run_task(client, client.client->remove_entry(
                                           {.name = "held"},
                                           /*is_directory=*/false))
                     .has_error());
    scenario_->simulation.advance_clock(1s);
    ASSERT_FALSE(scenario_->publish(client, "new", 2 * kMiB).has_error());
  }
  void clear_reservation_of_block0() {
    scenario_->simulation.get_disk("block0").set_write_protected("/lun0",
                                                                 false);
  }
  // Also fences a member, and expects the confirmation.
  void expect_no_unfenced_writer(Duration timeout) {
    scenario_->cluster.request_fence("client0");
    EXPECT_TRUE(scenario_->cluster.wait_until(
        [&] {
          return scenario_->get_confirmed_fence_count() > 0 &&
                 get_lun(LunId{0}).unfenced_writers().empty() &&
                 get_lun(LunId{1}).unfenced_writers().empty();
        },
        timeout));
  }
  void fill_volume() {
    Result<void> filled;
    for (int index = 0; !filled.has_error(); ++index) {
      filled = scenario_->publish(*scenario_->clients[1],
                                  fmt::format("filler{}", index));
    }
    ASSERT_TRUE(filled.has_error(ErrorCode::kNoSpace))
        << filled.get_error().message;
  }

  std::optional<Scenario> scenario_;
};

TEST_P(FailoverTest, FramesStayWithinTheirLimitAndTheLunReturns) {
  enum class Fault { kCrash, kPowerLoss, kPause, kIsolation };
  for (const bool includes_leader : {false, true}) {
    for (const Fault fault :
         {Fault::kCrash, Fault::kPowerLoss, Fault::kPause, Fault::kIsolation}) {
      SCOPED_TRACE(fmt::format("fault={} includes_leader={}",
                               static_cast<int>(fault), includes_leader));
      Scenario& scenario = start_cluster(FenceMethod::kScsi);
      publish_frames("old");
      std::vector<Node*> nodes = {scenario.block_servers[0]};
      if (includes_leader) nodes.push_back(scenario.cluster.find_leader());
      for (const Node* node : nodes) {
        if (fault == Fault::kCrash) node->process->crash();
        if (fault == Fault::kPowerLoss)
          scenario.simulation.lose_power(node->name);
        if (fault == Fault::kPause) node->process->pause();
        if (fault == Fault::kIsolation)
          scenario.simulation.get_network().isolate_machine(node->name);
      }
      EXPECT_LE(publish_frames("new") / 1ms, includes_leader ? 5000 : 3000);
      scenario.simulation.advance_clock(6s);
      EXPECT_EQ(get_lun(LunId{0}).server_name(), "block1");
      // Only a successful fence attests it here.
      const proto::Lun lun = get_lun(LunId{0});
      EXPECT_TRUE(std::ranges::all_of(lun.unfenced_writers(),
                                      &proto::UnfencedWriter::is_attested_off));

      scenario.simulation.get_network().heal();
      for (Node* node : nodes) {
        node->process->resume();
        scenario.cluster.start_node(*node);
      }
      EXPECT_TRUE(scenario.cluster.poll_until(
          [&] { return get_lun(LunId{0}).server_name() == "block0"; }));
      EXPECT_TRUE(scenario.cluster.wait_until(
          [&] { return count_unreleased_writers() == 0; }, 121s));
      EXPECT_EQ(scenario.finish_run(), "");
    }
  }
}

TEST_P(FailoverTest, LunLeavesAFailedPathAndReturnsWithIt) {
  for (const FenceMethod fence : {FenceMethod::kScsi, FenceMethod::kAgent}) {
    for (const PathFault fault : kPathFaults) {
      SCOPED_TRACE(fmt::format("fence={} fault={}", static_cast<int>(fence),
                               static_cast<int>(fault)));
      Scenario& scenario = start_cluster(fence);
      const SimulatedProcess& process = *scenario.block_servers[0]->process;
      publish_frames("old");
      const auto end_fault = start_fault(fault);
      EXPECT_LE(publish_frames("new") / 1ms, 3000);
      scenario.simulation.advance_clock(3s);
      // It outlasts the delay of the failback.
      for (int index = 0; index < 12; ++index) {
        EXPECT_EQ(get_lun(LunId{0}).server_name(), "block1");
        scenario.simulation.advance_clock(1s);
      }

      end_fault();
      scenario.simulation.advance_clock(1s);
      expect_no_unfenced_writer(1s);
      EXPECT_TRUE(scenario.cluster.poll_until(
          [&] { return get_lun(LunId{0}).server_name() == "block0"; }));
      EXPECT_TRUE(process.is_alive());
      // Only block0 can take these frames.
      scenario.simulation.advance_clock(1s);
      scenario.block_servers[1]->process->crash();
      EXPECT_LE(publish_frames("last") / 1ms, 3000);
      scenario.cluster.start_node(*scenario.block_servers[1]);
      EXPECT_EQ(scenario.finish_run(), "");
    }
  }
}

TEST_P(FailoverTest, ServerWhoseStorageStaysAwayIsFenced) {
  for (const PathFault fault :
       {PathFault::kFailedStorage, PathFault::kStalledStorage}) {
    Scenario& scenario = start_cluster(FenceMethod::kAgent);
    publish_frames("old");
    const auto end_fault = start_fault(fault);
    publish_frames("new");
    expect_no_unfenced_writer(15s);
    end_fault();
    EXPECT_EQ(scenario.finish_run(), "");
  }
}

TEST_P(FailoverTest, StallOfTheWholeArrayMovesNoLun) {
  Scenario& scenario = start_cluster(FenceMethod::kScsi);
  const uint64_t incarnation = get_lun(LunId{0}).incarnation();
  const std::array end_faults = {
      start_fault(PathFault::kStalledStorage),
      start_fault(PathFault::kStalledStorage, "block1")};
  scenario.simulation.advance_clock(5s);
  end_faults[1]();
  scenario.simulation.advance_clock(300ms);
  end_faults[0]();
  scenario.simulation.advance_clock(3s);
  EXPECT_EQ(get_lun(LunId{0}).incarnation(), incarnation);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, OwnerWithoutStandbyWritesAgainAfterAFailedSync) {
  Scenario& scenario = start_cluster(FenceMethod::kAgent);
  scenario.block_servers[1]->process->crash();
  scenario.simulation.advance_clock(3s);
  const OpenFile file = scenario.start_frame(*scenario.clients[0]);
  double& probability = scenario.simulation.get_disk("block0")
                            .get_options()
                            .sync_error_probability;
  probability = 1;
  scenario.simulation.schedule_after(3s, [&probability] { probability = 0; });
  EXPECT_FALSE(scenario.close_file(*scenario.clients[0], file).has_error());
  scenario.cluster.start_node(*scenario.block_servers[1]);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, HeldWriteDoesNotLandInReusedSpace) {
  for (const FenceMethod fence : {FenceMethod::kScsi, FenceMethod::kAgent}) {
    Scenario& scenario = start_cluster(fence);
    hold_write();
    ASSERT_FALSE(scenario.cluster
                     .run_task(*scenario.clients[0],
                               scenario.clients[0]->client->remove_entry(
                                   {.name = "held"}, /*is_directory=*/false))
                     .has_error());
    fill_volume();
    release_write();
    EXPECT_EQ(scenario.finish_run(), "");
  }
}

TEST_P(FailoverTest, HeldWriteIsHarmlessAfterTheLossOfTheReservation) {
  for (const bool changes_leader : {false, true}) {
    Scenario& scenario = start_cluster(FenceMethod::kScsi);
    hold_write();
    scenario.simulation.advance_clock(1s);
    if (changes_leader) {
      Node& leader = *scenario.cluster.find_leader();
      leader.process->crash();
      scenario.simulation.advance_clock(5s);
      scenario.cluster.start_node(leader);
    }
    replace_held_file();
    clear_reservation_of_block0();
    release_write();
    EXPECT_TRUE(scenario.cluster.wait_until(
        [&] { return count_unreleased_writers() == 0; }, 3s));
    EXPECT_EQ(scenario.finish_run(), "");
  }
}

TEST_P(FailoverTest, QuarantineLastsWhileTheFencedServerReportsARequest) {
  Scenario& scenario = start_cluster(FenceMethod::kScsi);
  hold_write();
  scenario.block_servers[0]->process->resume();
  scenario.simulation.advance_clock(150s);
  replace_held_file();
  clear_reservation_of_block0();
  release_write();
  EXPECT_TRUE(scenario.cluster.wait_until(
      [&] { return count_unreleased_writers() == 0; }, 3s));
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, QuarantineOfADeadServerEndsByItself) {
  Scenario& scenario = start_cluster(FenceMethod::kScsi);
  publish_frames("old");
  scenario.simulation.lose_power("block0");
  scenario.cluster.request_fence("client0");
  EXPECT_TRUE(scenario.cluster.wait_until(
      [&] { return scenario.get_confirmed_fence_count() > 0; }, 3s));
  scenario.simulation.advance_clock(115s);
  EXPECT_EQ(count_unreleased_writers(), 1);
  scenario.simulation.advance_clock(10s);
  EXPECT_EQ(count_unreleased_writers(), 0);
  scenario.cluster.start_node(*scenario.block_servers[0]);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, ExtendedQuarantineCountsAsFreeForMounts) {
  Scenario& scenario = start_cluster(FenceMethod::kScsi);
  publish_frames("old");
  Node& client = *scenario.clients[1];
  const auto get_usage = [&] {
    return scenario.cluster
        .run_task(client, client.client->get_client().get_usage())
        .get_value();
  };
  const uint64_t expected_free_bytes = get_usage().free_bytes();
  scenario.simulation.lose_power("block0");
  scenario.cluster.request_fence("client0");
  scenario.simulation.advance_clock(10s);
  ASSERT_GT(get_usage().withheld_bytes(), 0);
  EXPECT_EQ(get_usage().free_bytes(), expected_free_bytes);
  Node& leader = *scenario.cluster.find_leader();
  leader.process->crash();
  scenario.cluster.start_node(leader);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(get_usage().free_bytes(), expected_free_bytes);
    scenario.simulation.advance_clock(250ms);
  }
  scenario.cluster.start_node(*scenario.block_servers[0]);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, ShortageEndsTheQuarantineOfAFencedServer) {
  Scenario& scenario = start_cluster(FenceMethod::kScsi);
  publish_frames("old");
  scenario.simulation.lose_power("block0");
  scenario.simulation.advance_clock(5s);
  ASSERT_EQ(count_unreleased_writers(), 1);
  const Duration start_time = scenario.simulation.get_time();
  fill_volume();
  EXPECT_LT(scenario.simulation.get_time() - start_time, 30s);
  EXPECT_EQ(count_unreleased_writers(), 0);
  scenario.cluster.start_node(*scenario.block_servers[0]);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, HeldWriteDoesNotLandAfterTheFenceOfItsMember) {
  Scenario& scenario = start_cluster(FenceMethod::kAgent);
  hold_write();
  scenario.cluster.request_fence("client0");
  ASSERT_TRUE(scenario.cluster.wait_until(
      [&] { return scenario.get_confirmed_fence_count() > 0; }, 5s));
  release_write();
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, ResumedServerReportsItsDrainOnlyAfterItsHeldWrite) {
  Scenario& scenario = start_cluster(FenceMethod::kAgent);
  hold_write();
  scenario.block_servers[0]->process->resume();
  scenario.simulation.advance_clock(1s);
  scenario.cluster.request_fence("client0");
  scenario.simulation.advance_clock(4s);
  EXPECT_EQ(scenario.get_confirmed_fence_count(), 0);
  release_write();
  EXPECT_TRUE(scenario.cluster.poll_until(
      [&] { return scenario.get_confirmed_fence_count() > 0; }));
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, OwnerWritesAgainAfterTheArrayHasLostItsRegistration) {
  Scenario& scenario = start_cluster(FenceMethod::kScsi);
  const uint64_t incarnation = get_lun(LunId{0}).incarnation();
  const OpenFile file = scenario.start_frame(*scenario.clients[0], 2 * kMiB);
  for (const char* name : {"block0", "block1"}) {
    for (const char* path : {"/lun0", "/lun1"})
      scenario.cluster.get_fences().drop_registration(name, path);
  }
  EXPECT_FALSE(scenario.close_file(*scenario.clients[0], file).has_error());
  // The close needs only the first LUN that opens again.
  EXPECT_TRUE(scenario.cluster.wait_until(
      [&] { return get_lun(LunId{0}).incarnation() > incarnation; }, 3s));
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, ShortPauseEndsNoServer) {
  Scenario& scenario = start_cluster(FenceMethod::kAgent);
  const SimulatedProcess& process = *scenario.block_servers[0]->process;
  hold_write();
  scenario.simulation.advance_clock(20s);
  EXPECT_EQ(get_lun(LunId{0}).unfenced_writers_size(), 1);
  release_write();
  scenario.simulation.advance_clock(1s);
  EXPECT_EQ(get_lun(LunId{0}).unfenced_writers_size(), 0);
  EXPECT_TRUE(process.is_alive());
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, CutOffStandbyRefusesAFencedMember) {
  Scenario& scenario = start_cluster(FenceMethod::kScsi);
  Node& client = *scenario.clients[0];
  proto::BlockRequest request;
  request.mutable_read()->set_generation(
      to_integer(client.client->get_client().get_generation()));
  proto::Range& range = *request.mutable_read()->add_ranges();
  range.set_address(
      make_address(LunId{0}, get_lun(LunId{0}).first_arena_offset()));
  range.set_length(kBlockSize);
  auto& channel = client.process->create_object<Channel>(
      *client.process,
      scenario.cluster.get_credentials(client.role, client.name),
      scenario.cluster.get_config().block_servers[1].address);
  const auto read_block = [&] {
    return scenario.cluster.run_task(
        client,
        channel.call<proto::BlockResponse>(ServiceId::kBlock, request,
                                           client.process->get_time() + 5s));
  };
  ASSERT_FALSE(read_block().has_error());
  scenario.block_links(*scenario.block_servers[1], scenario.replicas);
  scenario.cluster.request_fence(client.name);
  ASSERT_TRUE(scenario.cluster.poll_until(
      [&] { return scenario.get_confirmed_fence_count() > 0; }));
  EXPECT_TRUE(read_block().has_error(ErrorCode::kUnavailable));
  scenario.simulation.get_network().heal();
  scenario.simulation.advance_clock(3s);
  EXPECT_TRUE(read_block().has_error(ErrorCode::kFenced));
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST_P(FailoverTest, EachServerReservesAStoreEpochOnce) {
  Scenario& scenario = start_cluster(FenceMethod::kScsi);
  Node& client = *scenario.clients[0];
  proto::BlockRequest request;
  request.set_reserve_store_epoch(1);
  for (const BlockServerConfig& server :
       scenario.cluster.get_config().block_servers) {
    auto& channel = client.process->create_object<Channel>(
        *client.process,
        scenario.cluster.get_credentials(Role::kAdministrator, "admin"),
        server.address);
    const auto reserve_epoch = [&] {
      return scenario.cluster.run_task(
          client,
          channel.call<proto::BlockResponse>(ServiceId::kBlock, request,
                                             client.process->get_time() + 5s));
    };
    EXPECT_FALSE(reserve_epoch().has_error());
    EXPECT_TRUE(reserve_epoch().has_error(ErrorCode::kFailedPrecondition));
    // The next server reads the reservation from the LUNs that it shares.
    scenario.simulation.advance_clock(2s);
  }
}

TEST_P(FailoverTest, FollowerRelaysBetweenTheLeaderAndTheBlockServers) {
  for (const FenceMethod fence : {FenceMethod::kNone, FenceMethod::kScsi}) {
    Scenario& scenario =
        scenario_.emplace(ClusterOptions{.simulation = {.seed = GetParam()},
                                         .direct_io = true,
                                         .fence = fence,
                                         .timers = {.store_epoch_lease = 20s}});
    scenario.simulation.advance_clock(2s);
    scenario.checkers.are_faults_expected = true;
    // The block servers reach only `relay`, and the mounts only the others.
    const Node* relay = scenario.cluster.find_leader();
    for (Node* replica : scenario.replicas) {
      const std::vector<Node*>& targets =
          replica == relay ? scenario.clients : scenario.block_servers;
      scenario.block_links(*replica, targets);
      for (const Node* target : targets)
        scenario.block_links(*target, {replica});
    }
    scenario.simulation.advance_clock(20s);
    const Node* leader = scenario.cluster.find_leader();
    ASSERT_NE(leader, nullptr);
    const uint64_t term = leader->get_replica_status().term;
    // It outlasts the store epoch's lease and the backoff of a handover.
    scenario.simulation.advance_clock(70s);
    EXPECT_LT(publish_frames("old") / 1ms, 500);
    EXPECT_EQ(leader->get_replica_status().term, term);

    scenario.simulation.get_network().heal();
    scenario.simulation.advance_clock(5s);
    const auto count_relayed_requests = [] {
      return get_counter_values()["metadata_server.request_relayed"];
    };
    const uint64_t relayed_count = count_relayed_requests();
    EXPECT_EQ(scenario.finish_run(), "");
    EXPECT_EQ(count_relayed_requests(), relayed_count);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest,
                         testing::ValuesIn(get_test_seeds(3)));

}  // namespace
}  // namespace arenafs
