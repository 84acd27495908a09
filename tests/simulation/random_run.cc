#include "tests/simulation/random_run.h"

#include "tests/simulation/fault_injector.h"
#include "tests/simulation/final_checks.h"
#include "tests/simulation/maintenance_driver.h"
#include "tests/simulation/removal_driver.h"
#include "tests/simulation/scrub_checks.h"
#include "tests/simulation/snapshot_driver.h"
#include "tests/simulation/trash_driver.h"
#include "tests/simulation/workload.h"

namespace arenafs {
namespace {

template <typename T>
T pick_value(Random& random, std::initializer_list<T> values) {
  return random.pick_element(values);
}

TimerConfig draw_timers(Random& random) {
  const auto lease = pick_value<Duration>(random, {1500ms, 3s, 3s, 6s});
  return {.membership_renewal = lease / 3,
          .membership_lease = lease,
          .cache_lease = pick_value<Duration>(random, {300ms, 1s}),
          .mass_expiry_delay = pick_value<Duration>(random, {5s, 60s}),
          .operation_timeout = pick_value<Duration>(random, {8s, 60s}),
          .commit_interval = pick_value<Duration>(random, {20ms, 1s}),
          .store_epoch_lease = pick_value<Duration>(random, {lease, 5min})};
}

ClusterOptions draw_cluster_options(Random& random, uint64_t seed) {
  ClusterOptions options{.simulation = {.seed = seed}};
  SimulationOptions& simulation = options.simulation;
  simulation.process.max_scheduling_delay =
      pick_value<Duration>(random, {5us, 100us, 1ms});
  // Cache leases assume that two rates differ by less than 3%.
  simulation.process.max_clock_drift = pick_value(random, {0.001, 0.014});
  simulation.network.max_latency =
      pick_value<Duration>(random, {100us, 1ms, 8ms});
  simulation.network.buffer_size = pick_value(random, {32 * kKiB, kMiB});
  simulation.network.max_delay = pick_value<Duration>(random, {50ms, 2s});
  simulation.disk.max_latency = pick_value<Duration>(random, {50us, 2ms});
  options.replica_count = pick_value(random, {3, 3, 3, 5});
  options.block_server_count = random.get_between(1, 3);
  options.luns_per_block_server = random.get_between(1, 2);
  options.client_count = random.get_between(2, 4);
  options.arena_size = pick_value(random, {128 * kKiB, 256 * kKiB, kMiB});
  options.arenas_per_lun = random.get_between(2, 6);
  options.direct_io = random.get_bool();
  options.timers = draw_timers(random);
  options.mount.memory_limit = pick_value(random, {kMiB, 64 * kMiB});
  MetadataServerOptions& server = options.metadata_server;
  server.min_snapshot_log_size =
      pick_value(random, {4 * kKiB, 32 * kKiB, kMiB});
  server.segment_size = pick_value(random, {4 * kKiB, 64 * kKiB});
  server.max_keys_per_session = pick_value(random, {8, 1000, 1000});
  server.log_cache_size = pick_value(random, {kKiB, kMiB});
  server.min_parallel_query_count = pick_value(random, {1, 1, 4});
  return options;
}

WorkloadOptions draw_workload_options(Random& random) {
  return {.workers_per_client = random.get_between(1, 3),
          .directory_count = random.get_between(1, 2),
          .names_per_directory = random.get_between(1, 4),
          .max_write_length = pick_value(random, {kKiB, 32 * kKiB, 200 * kKiB}),
          .max_file_offset = pick_value(random, {8 * kKiB, 200 * kKiB}),
          .max_burst_length = pick_value<uint64_t>(random, {8, 30}),
          .max_sleep_duration = pick_value<Duration>(random, {700ms, 3s})};
}

FaultOptions draw_fault_options(Random& random, const TimerConfig& timers) {
  return {.kind_probability =
              pick_value(random, {0.0, 0.1, 0.2, 0.2, 0.4, 0.4, 0.8}),
          .mean_interval = pick_value<Duration>(random, {300ms, 1s, 2s}),
          .max_duration = timers.membership_lease * 2};
}

// Only an extent of more than 1 MiB, or one that streams before its flush,
// takes several write requests.
void use_large_files(ClusterOptions& cluster, WorkloadOptions& workload) {
  cluster.arena_size = 4 * kMiB;
  cluster.mount.memory_limit *= 8;
  cluster.simulation.network.buffer_size = kMiB;
  workload.max_write_length = 1536 * kKiB;
  workload.max_file_offset = kMiB;
  workload.max_burst_length = 8;
  workload.max_sleep_duration = 3s;
}

void use_shared_luns(Random& random, ClusterOptions& cluster) {
  cluster.block_server_count = random.get_between(2, 3);
  cluster.direct_io = true;
  cluster.fence = pick_value(
      random, {FenceMethod::kScsi, FenceMethod::kScsi, FenceMethod::kAgent});
  cluster.timers.failback_delay =
      pick_value<Duration>(random, {200ms, 2s, 60s});
}

void run_workload(Cluster& cluster, const WorkloadOptions& options,
                  bool with_maintenance, bool with_snapshots,
                  bool with_removals, Random& random) {
  ViolationLog& violations = cluster.get_checkers().violations;
  if (!cluster.wait_until_clients_live(30s)) {
    return violations.report("progress: the cluster does not start");
  }
  if (!cluster.get_nodes(Role::kScrubber).empty()) {
    run_passes_continuously(cluster,
                            pick_value<uint64_t>(random, {0, 0, 4 * kMiB}));
  }
  Workload workload(cluster, options);
  FaultInjector faults(cluster,
                       draw_fault_options(random, cluster.get_config().timers));
  workload.set_call_observer([&](Node& node) { faults.observe_call(node); });
  std::optional<MaintenanceDriver> maintenance;
  if (with_maintenance) maintenance.emplace(cluster);
  std::optional<SnapshotDriver> snapshots;
  if (with_snapshots) snapshots.emplace(cluster, workload.get_directories());
  std::optional<TrashDriver> trash;
  if (!get_reference_tables(cluster).trash_policies.get_rows().empty())
    trash.emplace(cluster);
  std::optional<RemovalDriver> removals;
  if (with_removals) removals.emplace(cluster);
  std::ignore = cluster.wait_until([] { return false; }, 15s);
  faults.stop();
  workload.stop();
  if (trash) trash->stop();
  if (maintenance && !maintenance->restore_cluster()) {
    return violations.report("progress: a removed replica is not added again");
  }
  if (removals && !removals->finish_run())
    return violations.report("progress: a removal of a LUN does not end");
  if (!cluster.wait_until([&] { return !workload.has_running_worker(); },
                          Cluster::kProgressTimeout)) {
    return violations.report("progress: a call is blocked after the faults");
  }
  run_final_checks(cluster, [&] {
    return snapshots ? snapshots->finish_run() : Result<void>();
  });
}

}  // namespace

RunResult run_random_cluster(uint64_t seed, uint64_t scrubber_count,
                             bool with_maintenance, bool with_failover,
                             bool with_snapshots, bool with_removals) {
  Random random(seed);
  ClusterOptions cluster_options = draw_cluster_options(random, seed);
  WorkloadOptions workload_options = draw_workload_options(random);
  if (random.get_bool(0.15)) {
    use_large_files(cluster_options, workload_options);
    // With so many servers, the stripes have 1 MiB.
    if (seed % 3 == 0 && !with_removals)
      cluster_options.block_server_count = 16;
  }
  cluster_options.scrubber_count = scrubber_count;
  if (with_maintenance) cluster_options.replica_count = 5;
  // It expires during the run, and before the final checks.
  if (with_snapshots && seed % 4 < 2)
    cluster_options.metadata_server.initial_trash_seconds = 3;
  if (with_failover) use_shared_luns(random, cluster_options);
  if (with_removals) cluster_options.luns_per_block_server = 3;
  Cluster cluster(cluster_options);
  run_workload(cluster, workload_options, with_maintenance, with_snapshots,
               with_removals, random);
  return {cluster.get_checkers().violations.get_first_message(),
          cluster.get_simulation().get_trace_hash()};
}

}  // namespace arenafs
