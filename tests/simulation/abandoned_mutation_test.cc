#include "base/counter.h"
#include "tests/simulation/scenario.h"

namespace arenafs {
namespace {

// The leader holds the truncation for the write lease of an isolated member,
// and proposes it after its sender has given up and committed a barrier.
TEST(AbandonedMutationTest, LateProposalIsRefusedAfterBarrier) {
  for (const uint64_t seed : get_test_seeds(5)) {
    SCOPED_TRACE(seed);
    Scenario scenario(
        {.simulation = {.seed = seed}, .timers = {.operation_timeout = 1s}});
    scenario.checkers.are_faults_expected = true;
    Node& holder = *scenario.clients[0];
    Node& sender = *scenario.clients[1];
    const OpenFile file = scenario.start_frame(holder);
    scenario.simulation.get_network().isolate_machine(holder.name);

    const uint64_t aborted_count = get_counter("metadata.sequence_aborted");
    EXPECT_TRUE(
        scenario.cluster
            .run_task(sender, sender.client->set_attributes(
                                  file.inode_id, /*size=*/kBlockSize, nullptr))
            .has_error(ErrorCode::kTimeout));
    EXPECT_TRUE(scenario.cluster.wait_until(
        [&] {
          return get_counter("metadata.sequence_aborted") > aborted_count;
        },
        10s));

    scenario.simulation.get_network().heal();
    std::ignore = scenario.close_file(holder, file);
    EXPECT_EQ(scenario.finish_run(), "");
  }
}

}  // namespace
}  // namespace arenafs
