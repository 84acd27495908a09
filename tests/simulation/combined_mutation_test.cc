// Close reports and attribute updates that travel with other mutations.
#include "base/counter.h"
#include "metadata/state.h"
#include "tests/simulation/scenario.h"

namespace arenafs {
namespace {

Result<void> set_time(Scenario& scenario, Node& node, OpenFile& file) {
  return scenario.cluster.run_task(
      node, node.client->set_attributes(file.inode_id, std::nullopt, &file,
                                        /*must_set_time=*/true));
}

// The create carries the close report.
Task<Result<void>> close_and_create(RecordedClient& client, OpenFile file) {
  CO_RETURN_IF_ERROR(co_await client.close_file(file));
  const EntryName entry{.name = "next"};
  CO_RETURN_IF_ERROR(co_await client.create_node(entry, S_IFIFO));
  co_return {};
}

TEST(CombinedMutationTest, FileWithATimeNeedsOneMutationAfterItsCreate) {
  Scenario scenario({});
  Node& node = *scenario.clients[0];
  // Each extent prefetches a grant, until the member has four.
  for (const char* name : {"0", "1", "2", "3"})
    EXPECT_FALSE(scenario.publish(node, name, kBlockSize).has_error());
  OpenFile file = scenario.start_frame(node, kBlockSize);
  scenario.simulation.advance_clock(200ms);
  const uint64_t mutation_count = get_counter("client.mutation");
  EXPECT_FALSE(set_time(scenario, node, file).has_error());
  EXPECT_EQ(get_counter("client.mutation") - mutation_count, 1U);
  EXPECT_FALSE(
      scenario.cluster.run_task(node, close_and_create(*node.client, file))
          .has_error());
  scenario.simulation.advance_clock(100ms);
  EXPECT_EQ(get_counter("client.mutation") - mutation_count, 2U);
  EXPECT_EQ(scenario.finish_run(), "");
}

TEST(CombinedMutationTest, IdleMemberSendsItsCloseReport) {
  Scenario scenario({});
  Node& node = *scenario.clients[0];
  const auto count_open_writers = [&] {
    const auto& machine = scenario.checkers.log.get_reference_state();
    return machine.get_state()->open_writers.get_rows().size();
  };
  OpenFile file = scenario.start_frame(node);
  EXPECT_FALSE(set_time(scenario, node, file).has_error());
  EXPECT_EQ(count_open_writers(), 1U);
  EXPECT_FALSE(scenario.close_file(node, file).has_error());
  scenario.simulation.advance_clock(100ms);
  EXPECT_EQ(count_open_writers(), 0U);
  EXPECT_EQ(scenario.finish_run(), "");
}

// The commit outlives the call, but its update must not follow a later call.
TEST(CombinedMutationTest, FailedUpdateIsSettledAndLosesNoData) {
  for (const uint64_t seed : get_test_seeds(5)) {
    SCOPED_TRACE(seed);
    Scenario scenario(
        {.simulation = {.seed = seed}, .timers = {.operation_timeout = 1s}});
    scenario.checkers.are_faults_expected = true;
    Node& node = *scenario.clients[0];
    EXPECT_FALSE(scenario.publish(node, "first").has_error());
    OpenFile file = scenario.start_frame(node);
    scenario.block_links(node, scenario.replicas);
    EXPECT_TRUE(set_time(scenario, node, file).has_error(ErrorCode::kTimeout));
    EXPECT_TRUE(node.client->get_client().has_unsettled_mutation());
    scenario.simulation.get_network().heal();
    scenario.simulation.advance_clock(2s);
    EXPECT_FALSE(scenario.close_file(node, file).has_error());
    EXPECT_EQ(
        scenario.look_up(*scenario.clients[1], node.name).get_value().size(),
        kFrameLength);
    EXPECT_EQ(scenario.finish_run(), "");
  }
}

}  // namespace
}  // namespace arenafs
