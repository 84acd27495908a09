#include "tests/simulation/random_run.h"

#include <gtest/gtest.h>

#include "base/counter.h"
#include "simulation/simulation.h"

namespace arenafs {
namespace {

constexpr uint64_t kDefaultSeedCount = 200;

// The default seeds must reach each of these fault and recovery paths.
constexpr std::array kRequiredCounters = {
    "block.catch_up_waited",
    "block.drain_waited",
    "block.read_failed",
    "block.confirmation_failed",
    "block.sync_after_failure",
    "block.sync_failed",
    "block.write_failed",
    "client.close_failed",
    "client.compaction_committed",
    "client.damage_found",
    "client.extent_resent",
    "client.fenced",
    "client.handover",
    "client.lun_suspended",
    "client.mutation_abandoned",
    "client.no_space",
    "client.operation_suspended",
    "client.query_shared",
    "client.read_repeated",
    "client.read_superseded",
    "client.reply_overtaken",
    "client.resumed",
    "client.speculative_result_recalled",
    "client.speculative_result_used",
    "client.write_memory_exhausted",
    "metadata.retry_replayed",
    "metadata_server.fence_braked",
    "metadata_server.grants_recalled",
    "metadata_server.inherited_leases_expired",
    "metadata_server.open_refused",
    "metadata_server.recall_expired",
    "metadata_server.timers_restarted",
    "metadata_server.write_lease_revoked",
    "net.frame_checksum_mismatch",
    "net.invalid_frame_header",
    "raft.election_validated_by_all_votes",
    "raft.election_validated_by_watermark",
    "raft.log_corruption_found",
    "raft.log_truncated",
    "raft.snapshot_corruption_found",
    "raft.snapshot_installed",
    "raft.stalled_leader_handed_over",
    "raft.storage_failed",
    "simulation.random_pause",
    "simulation.sector_lost",
    "simulation.segment_held",
};

TEST(RandomRunTest, SeedReproducesRun) {
  for (const uint64_t seed : get_test_seeds(10)) {
    const uint64_t trace_hash = run_random_cluster(seed).trace_hash;
    EXPECT_EQ(run_random_cluster(seed).trace_hash, trace_hash)
        << "seed=" << seed;
  }
  EXPECT_NE(run_random_cluster(1).trace_hash, run_random_cluster(2).trace_hash);
}

TEST(RandomRunTest, NoSeedViolatesAPromise) {
  const std::vector<uint64_t> seeds = get_test_seeds(kDefaultSeedCount);
  for (const uint64_t seed : seeds) {
    EXPECT_EQ(run_random_cluster(seed).violation, "") << "seed=" << seed;
  }
  if (seeds.size() < kDefaultSeedCount) return;
  for (const char* name : kRequiredCounters) {
    EXPECT_GT(get_counter(name), 0U) << "counter=" << name;
  }
}

TEST(RandomRunTest, NoSeedViolatesAPromiseWithSharedLuns) {
  constexpr uint64_t kSeedCount = 60;
  const std::vector<uint64_t> seeds = get_test_seeds(kSeedCount);
  for (const uint64_t seed : seeds) {
    EXPECT_EQ(run_random_cluster(seed, /*scrubber_count=*/seed % 2,
                                 /*with_maintenance=*/seed % 5 == 0,
                                 /*with_failover=*/true)
                  .violation,
              "")
        << "seed=" << seed;
  }
  if (seeds.size() < kSeedCount) return;
  for (const char* name :
       {"block.drain_repeated", "block.path_failed",
        "block.standby_request_checked", "block.sync_error_cleared",
        "metadata_server.unreachable_server_reported",
        "metadata_server.lun_moved", "simulation.registration_lost",
        "simulation.reservation_conflict", "simulation.writer_fenced"}) {
    EXPECT_GT(get_counter(name), 0U) << "counter=" << name;
  }
}

TEST(RandomRunTest, NoSeedViolatesAPromiseDuringMaintenance) {
  constexpr uint64_t kSeedCount = 20;
  const std::vector<uint64_t> seeds = get_test_seeds(kSeedCount);
  for (const uint64_t seed : seeds) {
    EXPECT_EQ(run_random_cluster(seed, /*scrubber_count=*/seed % 2,
                                 /*with_maintenance=*/true)
                  .violation,
              "")
        << "seed=" << seed;
  }
  if (seeds.size() < kSeedCount) return;
  for (const char* name :
       {"raft.configuration_changed", "raft.leader_resigned",
        "raft.non_member_refused", "simulation.server_stopped"}) {
    EXPECT_GT(get_counter(name), 0U) << "counter=" << name;
  }
}

TEST(RandomRunTest, NoSeedViolatesAPromiseWithSnapshots) {
  constexpr uint64_t kSeedCount = 30;
  const std::vector<uint64_t> seeds = get_test_seeds(kSeedCount);
  for (const uint64_t seed : seeds) {
    EXPECT_EQ(run_random_cluster(seed, /*scrubber_count=*/seed % 2,
                                 /*with_maintenance=*/false,
                                 /*with_failover=*/seed % 3 == 0,
                                 /*with_snapshots=*/true)
                  .violation,
              "")
        << "seed=" << seed;
  }
  if (seeds.size() < kSeedCount) return;
  for (const char* name :
       {"simulation.snapshot_compared", "metadata_server.trash_purged",
        "simulation.trash_restored_before_reclaim",
        "simulation.trash_restored_after_reclaim",
        "metadata_server.snapshot_pruned", "raft.snapshot_installed"}) {
    EXPECT_GT(get_counter(name), 0U) << "counter=" << name;
  }
}

TEST(RandomRunTest, NoSeedViolatesAPromiseWhileLunsAreRemoved) {
  constexpr uint64_t kSeedCount = 30;
  const std::vector<uint64_t> seeds = get_test_seeds(kSeedCount);
  for (const uint64_t seed : seeds) {
    EXPECT_EQ(run_random_cluster(seed, /*scrubber_count=*/seed % 2,
                                 /*with_maintenance=*/false,
                                 /*with_failover=*/seed % 3 == 0,
                                 /*with_snapshots=*/seed % 5 < 3,
                                 /*with_removals=*/true)
                  .violation,
              "")
        << "seed=" << seed;
  }
  if (seeds.size() < kSeedCount) return;
  for (const char* name :
       {"simulation.extent_moved", "simulation.backup_extent_moved",
        "simulation.run_with_removed_lun"}) {
    EXPECT_GT(get_counter(name), 0U) << "counter=" << name;
  }
}

}  // namespace
}  // namespace arenafs
