#include "base/counter.h"
#include "client/session/session.h"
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

class ExpiryRecorder : public CacheMirror {
 public:
  void drop_key(InodeId /*inode_id*/, const std::string& /*name*/) override {}
  void drop_all_keys() override {}
  void set_lease_expiry(TimePoint new_expiry) override { expiry = new_expiry; }
  bool poll_activity() override { return true; }

  TimePoint expiry;
};

// The mutation can still be applied, so a program must not read an older copy.
TEST(AbandonedMutationTest, MirrorHasNoLeaseUntilBarrier) {
  ExpiryRecorder mirror;
  Scenario scenario({.timers = {.operation_timeout = 1s}});
  scenario.checkers.are_faults_expected = true;
  Node& holder = *scenario.clients[0];
  Node& sender = *scenario.clients[1];
  sender.client->get_client().get_session().add_cache_mirror(mirror);
  const auto has_lease = [&] {
    return mirror.expiry > sender.process->get_time();
  };
  ASSERT_TRUE(scenario.cluster.wait_until(has_lease, 10s));
  const OpenFile file = scenario.start_frame(holder);
  scenario.simulation.get_network().isolate_machine(holder.name);

  ASSERT_TRUE(
      scenario.cluster
          .run_task(sender, sender.client->set_attributes(
                                file.inode_id, /*size=*/kBlockSize, nullptr))
          .has_error(ErrorCode::kTimeout));
  ASSERT_TRUE(sender.client->get_client().has_unsettled_mutation());
  EXPECT_EQ(mirror.expiry, TimePoint::min());
  EXPECT_TRUE(scenario.cluster.wait_until(has_lease, 10s));
}

}  // namespace
}  // namespace arenafs
