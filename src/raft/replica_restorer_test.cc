#include "raft/replica_restorer.h"

#include <gmock/gmock.h>

#include "base/store_epoch.h"
#include "raft/test_group.h"

namespace arenafs::raft {
namespace {

using Node = TestGroup::Node;

class SingleChunkSource final : public SnapshotSource {
 public:
  explicit SingleChunkSource(TestState state)
      : chunk_(to_string_view(std::as_bytes(std::span(&state, 1)))) {}
  std::optional<std::string> read_chunk() override {
    return std::exchange(chunk_, std::nullopt);
  }

 private:
  std::optional<std::string> chunk_;
};

void start_group(TestGroup& group) {
  group.start_stopped_nodes();
  CHECK(group.commit_command(20s) && group.wait_until_converged());
}

void restore_node(TestGroup& group, Node& node, uint64_t store_epoch) {
  const uint64_t base = get_epoch_base(store_epoch);
  Simulation& simulation = group.simulation;
  group.kill_node(node);
  simulation.advance_clock(100ms);
  SimulatedProcess& process = simulation.start_process(node.name);
  auto& restorer =
      process.create_object<ReplicaRestorer>(process, group.get_options(node));
  const TestState state{.index = base, .digest = store_epoch};
  group.history.record_state(state);
  SingleChunkSource source(state);
  simulation
      .run_task(process,
                restorer.write_snapshot(source, {base, base}, /*force=*/true))
      .get_value();
  group.array.watermarks[1] = {base, {base, base}};
  simulation.run_task(process, restorer.publish_snapshot()).get_value();
  simulation.lose_power(node.name);
}

void expect_epoch(TestGroup& group, uint64_t store_epoch) {
  ASSERT_TRUE(group.commit_command(20s) && group.wait_until_converged())
      << group.describe_nodes();
  for (const Node& node : group.nodes) {
    EXPECT_EQ(get_store_epoch(node.application->get_state().index),
              store_epoch);
  }
  EXPECT_THAT(group.history.get_violations(), testing::IsEmpty());
}

TEST(ReplicaRestorerTest, ReplicasOfAnEndedEpochCopyTheLatestRestore) {
  for (const uint64_t seed : get_test_seeds(/*default_seed_count=*/12)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestGroup group(1 + 2 * (seed % 3), {.seed = seed});
    start_group(group);
    for (Node& node : group.nodes) group.kill_node(node);
    restore_node(group, group.nodes.front(), 1);
    restore_node(group, group.nodes.back(), 2);
    group.start_stopped_nodes();
    expect_epoch(group, 2);

    for (Node& node : group.nodes) group.cut_power(node);
    group.start_stopped_nodes();
    expect_epoch(group, 2);
  }
}

TEST(ReplicaRestorerTest, RunningMajorityOfAnEndedEpochElectsNoLeader) {
  for (const uint64_t seed : get_test_seeds(/*default_seed_count=*/10)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestGroup group(3, {.seed = seed});
    start_group(group);
    Node& restored = group.nodes[group.find_leader() == &group.nodes[0]];
    restore_node(group, restored, 1);
    // The survivors learn the new term, and neither the watermark nor the log.
    group.array.can_read = false;
    group.start_node(restored);
    ASSERT_TRUE(group.simulation.wait_until(
        [&] { return group.find_leader() == nullptr; }, 5s));
    group.kill_node(restored);
    EXPECT_FALSE(group.simulation.wait_until(
        [&] { return group.find_leader() != nullptr; }, 10s));

    group.array.can_read = true;
    group.start_node(restored);
    expect_epoch(group, 1);
  }
}

}  // namespace
}  // namespace arenafs::raft
