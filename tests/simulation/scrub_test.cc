// P5. The array checker reports a grant or a discard of space that is
// referenced or granted, and the log checker reports a false finding.
#include <gmock/gmock.h>

#include "base/counter.h"
#include "block_server/records/records.h"
#include "tests/simulation/random_run.h"
#include "tests/simulation/scenario.h"
#include "tests/simulation/scrub_checks.h"

namespace arenafs {
namespace {

// Holds a scrubber after it has listed extents and scanned for orphans.
constexpr uint64_t kBlockingRate = 1;
constexpr uint64_t kUnlimitedRate = 0;
// Long enough for the client to send data before it is flushed.
constexpr uint64_t kStreamedLength = 3 * kMiB;

// One LUN of two arenas, so that freed space is reused at once.
class ScrubTest : public testing::TestWithParam<uint64_t> {
 protected:
  ScrubTest()
      : scenario_(
            {.simulation = {.seed = GetParam()},
             .block_server_count = 1,
             .scrubber_count = 1,
             .arena_size = 4 * kMiB,
             .arenas_per_lun = 2,
             .timers = {.membership_lease = 20s, .commit_interval = 1h}}) {}

  void remove_file(const std::string& name) {
    Node& node = *scenario_.clients[2];
    const size_t inode_count = state_.inodes.get_rows().size();
    EXPECT_FALSE(
        cluster_
            .run_task(node, node.client->remove_entry({.name = name},
                                                      /*is_directory=*/false))
            .has_error());
    EXPECT_TRUE(cluster_.poll_until(
        [&] { return state_.inodes.get_rows().size() < inode_count; }));
  }

  // Ends the node's generation, and with it the node's grants.
  void restart_node(Node& node) {
    node.process->crash();
    cluster_.start_node(node);
    EXPECT_TRUE(
        cluster_.poll_until([&] { return state_.grants.get_rows().empty(); }));
  }

  // Leaves orphans in both arenas, and no grant.
  void create_orphans() {
    EXPECT_FALSE(
        scenario_.publish(*scenario_.clients[0], "old", 7 * kMiB).has_error());
    remove_file("old");
    restart_node(*scenario_.clients[0]);
    scenario_.simulation.advance_clock(2s);
  }

  void pause_scrubber_after_scan() {
    run_passes_continuously(cluster_, kBlockingRate);
    scenario_.simulation.advance_clock(1s);
    scrubber_.process->pause();
  }

  bool resume_scrubber() {
    scenario_.simulation.advance_clock(2s);
    run_passes_continuously(cluster_, kUnlimitedRate);
    scrubber_.process->resume();
    return wait_for_passes(cluster_, /*pass_count=*/2);
  }

  uint64_t get_written_bytes() {
    return cluster_.find_lun_file(LunId{0})
        ->list_written_ranges(block::kReservedAreaSize, SIZE_MAX)
        .get_total_length();
  }

  OpenFile pause_writer_before_commit() {
    const OpenFile file = scenario_.start_frame(writer_, kStreamedLength);
    scenario_.simulation.advance_clock(500ms);
    writer_.process->pause();
    EXPECT_GT(get_written_bytes(), 0U);
    EXPECT_EQ(state_.globals.used_bytes, 0U);
    return file;
  }

  std::string get_violation() const {
    return scenario_.checkers.violations.get_first_message();
  }

  Scenario scenario_;
  Cluster& cluster_ = scenario_.cluster;
  const metadata::State& state_ = get_reference_tables(cluster_);
  Node& scrubber_ = *cluster_.get_nodes(Role::kScrubber)[0];
  Node& writer_ = *scenario_.clients[1];
};

TEST_P(ScrubTest, PassesKeepUncommittedDataOfPausedWriter) {
  run_passes_continuously(cluster_, kUnlimitedRate);
  const OpenFile file = pause_writer_before_commit();
  const uint64_t written_bytes = get_written_bytes();
  ASSERT_TRUE(wait_for_passes(cluster_, /*pass_count=*/20)) << get_violation();
  EXPECT_EQ(get_written_bytes(), written_bytes);
  writer_.process->resume();
  EXPECT_FALSE(scenario_.close_file(writer_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(ScrubTest, UncommittedDataOfFencedWriterIsReclaimed) {
  run_passes_continuously(cluster_, kUnlimitedRate);
  const OpenFile file = pause_writer_before_commit();
  scenario_.checkers.are_faults_expected = true;
  cluster_.request_fence(writer_.name);
  EXPECT_TRUE(cluster_.poll_until([&] { return get_written_bytes() == 0; }));
  writer_.process->resume();
  EXPECT_TRUE(scenario_.close_file(writer_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(ScrubTest, StaleRepairKeepsUncommittedData) {
  create_orphans();
  pause_scrubber_after_scan();
  const OpenFile file = pause_writer_before_commit();
  // The writer's grant becomes old, by time and by log index.
  for (int index = 0; index < 32; ++index) {
    ASSERT_FALSE(scenario_
                     .publish(*scenario_.clients[2],
                              fmt::format("empty{}", index), /*length=*/0)
                     .has_error());
  }
  const uint64_t refusal_count = get_counter("scrubber.repair_refused");
  ASSERT_TRUE(resume_scrubber()) << get_violation();
  EXPECT_GT(get_counter("scrubber.repair_refused"), refusal_count);
  writer_.process->resume();
  EXPECT_FALSE(scenario_.close_file(writer_, file).has_error());
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(ScrubTest, StaleRepairKeepsCommittedData) {
  create_orphans();
  pause_scrubber_after_scan();
  ASSERT_FALSE(scenario_.publish(writer_, "new", 7 * kMiB).has_error());
  restart_node(writer_);
  const uint64_t refusal_count = get_counter("scrubber.repair_refused");
  ASSERT_TRUE(resume_scrubber()) << get_violation();
  EXPECT_GT(get_counter("scrubber.repair_refused"), refusal_count);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(ScrubTest, StaleListingGivesNoFinding) {
  const uint64_t address = scenario_.publish_extent("old");
  pause_scrubber_after_scan();
  remove_file("old");
  restart_node(*scenario_.clients[0]);
  ASSERT_FALSE(scenario_.publish(writer_, "new", 7 * kMiB).has_error());
  ASSERT_NE(state_.extents.find_row(address), nullptr);
  const auto& refusal_count =
      get_counter("metadata.stale_verification_refused");
  const uint64_t previous_count = refusal_count;
  ASSERT_TRUE(resume_scrubber()) << get_violation();
  EXPECT_GT(refusal_count, previous_count);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(ScrubTest, DelayedDiscardIsRejectedAfterFence) {
  create_orphans();
  run_passes_continuously(cluster_, 8 * kMiB);
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return !state_.grants.get_rows().empty(); }, 10s));
  scenario_.block_links(scrubber_, scenario_.block_servers);
  scenario_.simulation.advance_clock(100ms);
  scrubber_.process->pause();
  cluster_.request_fence(scrubber_.name);
  // This needs the arena of the scrubber's grant.
  ASSERT_FALSE(scenario_.publish(writer_, "new", 7 * kMiB).has_error());

  const uint64_t rejected_count = get_counter("block.discard_rejected");
  scenario_.simulation.get_network().heal();
  ASSERT_TRUE(resume_scrubber()) << get_violation();
  EXPECT_GT(get_counter("block.discard_rejected"), rejected_count);
  EXPECT_EQ(scenario_.finish_run(), "");
}

TEST_P(ScrubTest, PassKeepsToCapAndResumesAfterCrash) {
  constexpr uint64_t kFileCount = 64;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    scenario_.publish_extent(fmt::format("frame{}", index));
  }
  scenario_.simulation.advance_clock(1s);
  const metadata::ScrubRow& scrub = state_.globals.scrub;
  const uint64_t verified_count = get_counter("scrubber.extent_verified");
  proto::ControlScrub control;
  control.set_bytes_per_second(state_.globals.used_bytes / 20);
  cluster_.control_scrub(control);
  scenario_.simulation.advance_clock(1s);
  control.set_start_pass(true);
  cluster_.control_scrub(control);
  scenario_.simulation.advance_clock(10s);
  EXPECT_NEAR(scrub.verified_bytes, scrub.total_bytes / 2.0,
              scrub.total_bytes / 20.0);

  scrubber_.process->crash();
  cluster_.start_node(scrubber_);
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return scrub.completed_pass_id == scrub.pass_id; }, 12s));
  EXPECT_EQ(scrub.verified_bytes, scrub.total_bytes);
  // At most one batch is repeated, and nothing is read between passes.
  scenario_.simulation.advance_clock(60s);
  EXPECT_LE(get_counter("scrubber.extent_verified") - verified_count,
            kFileCount + 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScrubTest,
                         testing::ValuesIn(get_test_seeds(1)));

Task<void> rewrite_file_forever(RecordedClient& client, std::string name) {
  const EntryName entry{.name = std::move(name)};
  while (true) {
    std::ignore = co_await publish_file(client, entry.name, kBlockSize);
    std::ignore = co_await client.remove_entry(entry, /*is_directory=*/false);
  }
}

TEST(ScrubPacingTest, OnlyCappedPassOnBusyArraySlowsDown) {
  constexpr uint64_t kCap = kGiB;
  Scenario scenario(
      {.simulation = {.disk = {.min_latency = 1ms, .max_latency = 1ms}},
       .block_server_count = 1,
       .scrubber_count = 1,
       .arena_size = 4 * kMiB,
       .arenas_per_lun = 32});
  for (int index = 0; index < 64; ++index) {
    ASSERT_FALSE(
        scenario
            .publish(*scenario.clients[0], fmt::format("frame{}", index), kMiB)
            .has_error());
  }
  const auto& scrub = get_reference_tables(scenario.cluster).globals.scrub;
  const auto measure_pass = [&](uint64_t cap) {
    scenario.simulation.advance_clock(4s);
    proto::ControlScrub control;
    control.set_bytes_per_second(cap);
    control.set_start_pass(true);
    const uint64_t previous_pass_id = scrub.pass_id;
    scenario.cluster.control_scrub(control);
    const Duration start_time = scenario.simulation.get_time();
    EXPECT_TRUE(scenario.cluster.wait_until(
        [&] { return scrub.completed_pass_id > previous_pass_id; }, 5s));
    return scenario.simulation.get_time() - start_time;
  };

  EXPECT_LT(measure_pass(kCap), 1s);
  for (Node* node : scenario.clients) {
    node->process->spawn(rewrite_file_forever(*node->client, node->name));
  }
  EXPECT_GT(measure_pass(kCap), 1500ms);
  EXPECT_LT(measure_pass(kUnlimitedRate), 1s);
}

// Corrupts the memory of replicas. The checkers report that too, so the tests
// wait through the simulation, which ignores them.
class MetadataCheckTest : public testing::Test {
 protected:
  MetadataCheckTest() {
    scenario_.publish_extent("frame");
    scenario_.clients[0]->process->crash();
    EXPECT_TRUE(scenario_.cluster.poll_until(
        [&] { return state_.grants.get_rows().empty(); }));
  }

  // Erases a range from the free map of `replica_count` replicas at the start
  // of the pass. Returns the violations that the pass has stored.
  std::string run_pass(int replica_count) {
    pending_leak_count_ = replica_count;
    proto::ControlScrub control;
    control.set_start_pass(true);
    scenario_.cluster.control_scrub(control);
    const uint64_t pass_count = state_.globals.scrub.completed_pass_count;
    scenario_.simulation.advance_clock(5s);
    EXPECT_EQ(state_.globals.scrub.completed_pass_count, pass_count + 1);
    std::string messages;
    for (const auto& [index, message] : state_.scrub_violations.get_rows()) {
      messages += message + "\n";
    }
    return messages;
  }

  ClusterOptions make_options() {
    ClusterOptions options{.scrubber_count = 1};
    options.metadata_server.on_command_applied =
        [this](uint64_t, const proto::Command& command,
               const metadata::CommandOutcome&,
               const metadata::StateMachine& replica) {
          if (!command.has_control_scrub() || pending_leak_count_ == 0) return;
          --pending_leak_count_;
          auto& state = const_cast<metadata::State&>(*replica.get_state());
          state.free_ranges.erase_row(
              state.free_ranges.get_rows().begin()->first);
        };
    return options;
  }

  int pending_leak_count_ = 0;
  Scenario scenario_{make_options()};
  const metadata::State& state_ = get_reference_tables(scenario_.cluster);
};

TEST_F(MetadataCheckTest, LeakedSpaceIsReportedAndRecovered) {
  EXPECT_THAT(run_pass(/*replica_count=*/3), testing::HasSubstr("free_bytes"));
  EXPECT_GT(state_.globals.scrub.reclaimed_bytes, 0U);
  EXPECT_EQ(run_pass(/*replica_count=*/0), "");
}

TEST_F(MetadataCheckTest, DivergedReplicaIsReportedAndNothingIsRepaired) {
  EXPECT_THAT(run_pass(/*replica_count=*/1),
              testing::HasSubstr("digests of the replicas differ"));
  EXPECT_EQ(state_.globals.scrub.reclaimed_bytes, 0U);
}

TEST(RandomScrubTest, ContinuousPassesViolateNoPromise) {
  constexpr uint64_t kDefaultSeedCount = 40;
  const std::vector<uint64_t> seeds = get_test_seeds(kDefaultSeedCount);
  for (const uint64_t seed : seeds) {
    EXPECT_EQ(
        run_random_cluster(seed, /*scrubber_count=*/1 + seed % 2).violation, "")
        << "seed=" << seed;
  }
  if (seeds.size() < kDefaultSeedCount) return;
  for (const char* name :
       {"metadata.stale_repair_refused", "scrubber.damage_found",
        "scrubber.job_failed", "scrubber.orphans_reclaimed"}) {
    EXPECT_GT(get_counter(name), 0U) << "counter=" << name;
  }
}

}  // namespace
}  // namespace arenafs
