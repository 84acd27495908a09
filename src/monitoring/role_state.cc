#include "monitoring/role_state.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

namespace arenafs {
namespace {

double to_unix_seconds(const proto::Timestamp& time) {
  return static_cast<double>(time.seconds()) + time.nanoseconds() / 1e9;
}

std::string get_replica_problem(const ReplicaReport& report) {
  if (report.replica.recovery_reason.empty() &&
      !report.replica.log_problem.empty()) {
    return report.replica.log_problem;
  }
  switch (report.replica.role) {
    case raft::ReplicaRole::kRecovering:
      return "recovering: " + report.replica.recovery_reason;
    case raft::ReplicaRole::kLeader:
      return report.is_leader_healthy ? ""
                                      : "the leader cannot commit: a majority "
                                        "is silent, or the log is stalled";
    default:
      return report.replica.role == raft::ReplicaRole::kFollower &&
                     !report.replica.leader_name.empty()
                 ? ""
                 : "no leader: the replica cannot reach a majority";
  }
}

void add_raft_metrics(const ReplicaReport& report, MetricSet& metrics) {
  const raft::ReplicaStatus& replica = report.replica;
  metrics.add_gauge("arenafs_raft_is_leader", "1 if this replica leads.",
                    replica.role == raft::ReplicaRole::kLeader);
  metrics.add_gauge("arenafs_raft_is_recovering",
                    "1 until this replica has caught up after its start.",
                    replica.role == raft::ReplicaRole::kRecovering);
  metrics.add_gauge("arenafs_raft_term", "The current term.", replica.term);
  for (const auto& [position, index] :
       {std::pair("last", replica.last_index),
        std::pair("committed", replica.commit_index),
        std::pair("applied", replica.applied_index),
        std::pair("snapshot", replica.snapshot_index)}) {
    metrics.add_gauge("arenafs_raft_log_index", "Positions in the log.", index,
                      {{"position", position}});
  }
  metrics.add_gauge("arenafs_raft_backlog_bytes",
                    "Entries that are not yet both durable and applied.",
                    report.backlog_size);
}

void add_volume_metrics(const proto::ClusterStatus& cluster,
                        MetricSet& metrics) {
  metrics.add_gauge("arenafs_capacity_bytes", "The size of all arenas.",
                    cluster.usage().capacity_bytes());
  metrics.add_gauge("arenafs_free_bytes", "The capacity less all extents.",
                    cluster.usage().free_bytes());
  metrics.add_gauge("arenafs_withheld_bytes",
                    "Unused space that an earlier block server can write.",
                    cluster.usage().withheld_bytes());
  metrics.add_gauge("arenafs_trash_entries", "Deletions that the trash keeps.",
                    cluster.usage().trash_entry_count());
  metrics.add_gauge("arenafs_trash_bytes",
                    "The part of the free space that the trash holds.",
                    cluster.usage().trash_bytes());
  metrics.add_gauge("arenafs_snapshots", "Directory snapshots.",
                    cluster.usage().snapshot_count());
  metrics.add_gauge("arenafs_snapshot_bytes",
                    "Space that only directory snapshots hold.",
                    cluster.usage().snapshot_bytes());
  metrics.add_gauge("arenafs_inodes", "Files and directories.",
                    cluster.usage().inode_count());
  metrics.add_counter("arenafs_fences_total",
                      "Confirmed fences since the format, without clean exits.",
                      cluster.fence_count());
  metrics.add_gauge("arenafs_last_fence_timestamp_seconds",
                    "Unix time at which the latest fence was committed, or 0.",
                    to_unix_seconds(cluster.last_fence_time()));
  metrics.add_counter("arenafs_failed_closes_total",
                      "Failed closes since the format.",
                      cluster.failed_close_count());
  metrics.add_gauge("arenafs_last_failed_close_timestamp_seconds",
                    "Unix time of the latest failed close, or 0.",
                    to_unix_seconds(cluster.last_failed_close_time()));
  metrics.add_gauge("arenafs_last_backup_timestamp_seconds",
                    "Unix time at which the latest backup was completed, or 0.",
                    to_unix_seconds(cluster.last_backup_time()));
  std::array<uint64_t, proto::MemberStatus::State_ARRAYSIZE> member_counts{};
  for (const proto::MemberStatus& member : cluster.members()) {
    ++member_counts.at(member.state());
  }
  for (size_t state = 0; state < member_counts.size(); ++state) {
    if (!proto::MemberStatus::State_IsValid(state)) continue;
    metrics.add_gauge(
        "arenafs_members",
        "Members by state. Only the leader knows of a suspension.",
        member_counts[state],
        {{"state", get_member_state_name(
                       static_cast<proto::MemberStatus::State>(state))}});
  }
}

void add_scrub_metrics(const proto::ScrubStatus& scrub, MetricSet& metrics) {
  metrics.add_gauge("arenafs_findings",
                    "Damaged ranges of files, and metadata violations.",
                    scrub.finding_count());
  metrics.add_gauge("arenafs_scrub_is_paused", "1 if scrubbing is paused.",
                    scrub.is_paused());
  metrics.add_gauge("arenafs_scrub_pass_bytes",
                    "Bytes in use at the start of the latest pass.",
                    scrub.total_bytes());
  metrics.add_gauge("arenafs_scrub_pass_verified_bytes",
                    "Bytes that the latest pass has verified.",
                    scrub.verified_bytes());
  metrics.add_counter("arenafs_scrub_passes_total",
                      "Completed passes since the format.",
                      scrub.completed_pass_count());
  metrics.add_gauge("arenafs_scrub_pass_start_timestamp_seconds",
                    "Unix time at which the latest pass started, or 0.",
                    to_unix_seconds(scrub.start_time()));
  metrics.add_gauge("arenafs_scrub_pass_end_timestamp_seconds",
                    "Unix time at which a pass was last completed, or 0.",
                    to_unix_seconds(scrub.end_time()));
  metrics.add_gauge("arenafs_scrub_interval_seconds",
                    "The configured time between two passes.",
                    scrub.interval_seconds());
}

std::string get_member_problem(const Membership& membership) {
  if (membership.is_live()) return "";
  const std::string& last_error = membership.get_last_error().message;
  if (membership.get_lease_expiry() == TimePoint::min()) {
    return "joining: it holds no membership lease; last error: " + last_error;
  }
  return fmt::format(
      "suspended: the membership lease of generation={} has lapsed; last "
      "error: {}",
      membership.get_generation(), last_error);
}

}  // namespace

RoleState describe_role(const MetadataServer& server) {
  const ReplicaReport report = server.get_report();
  RoleState state{.problem = get_replica_problem(report)};
  add_raft_metrics(report, state.metrics);
  // Every replica exports the replicated state, so that a change of the leader
  // interrupts no alert. That of a recovering replica can be arbitrarily old.
  if (report.replica.role != raft::ReplicaRole::kRecovering) {
    add_volume_metrics(report.cluster, state.metrics);
    add_scrub_metrics(report.scrub, state.metrics);
  }
  return state;
}

RoleState describe_role(const BlockServer& server) {
  const proto::BlockServerStatus status = server.get_status();
  RoleState state{.problem = describe_lun_problems(status)};
  // The series of one metric must be adjacent.
  for (const auto& lun : status.lun_healths()) {
    state.metrics.add_gauge("arenafs_block_lun_is_healthy",
                            "1 if the LUN is open and its disk takes writes.",
                            lun.problem().empty(),
                            {{"lun", std::to_string(lun.lun_id())}});
  }
  for (const auto& lun : status.lun_healths()) {
    state.metrics.add_gauge("arenafs_block_lun_is_saturated",
                            "1 if requests have waited for the LUN's disk for "
                            "most of the last 4 s.",
                            lun.is_saturated(),
                            {{"lun", std::to_string(lun.lun_id())}});
  }
  for (const auto& lun : status.lun_healths()) {
    state.metrics.add_gauge(
        "arenafs_block_lun_avoiding_mounts",
        "Mounts that write elsewhere because the LUN is slow.",
        lun.avoiding_mount_count(), {{"lun", std::to_string(lun.lun_id())}});
  }
  for (const auto& lun : status.lun_healths()) {
    state.metrics.add_gauge(
        "arenafs_block_lun_has_slow_storage",
        "1 if the server has lost the LUN because its storage is slow.",
        lun.has_slow_storage(), {{"lun", std::to_string(lun.lun_id())}});
  }
  state.metrics.add_counter(
      "arenafs_block_rejected_writes_total",
      "Writes refused because of a fence or a revoked grant.",
      status.rejected_write_count());
  return state;
}

RoleState describe_role(const Membership& membership, TimePoint now) {
  RoleState state{.problem = get_member_problem(membership)};
  state.metrics.add_gauge(
      "arenafs_member_lease_remaining_seconds",
      "Time until the membership lease lapses, or 0 without a lease.",
      to_seconds(std::max(membership.get_lease_expiry(), now) - now));
  state.metrics.add_gauge("arenafs_member_generation",
                          "The current generation, or 0 while joining.",
                          to_integer(membership.get_generation()));
  return state;
}

std::string describe_lun_problems(const proto::BlockServerStatus& status) {
  if (status.lun_healths().empty()) return "no LUN is open";
  std::map<std::string, std::vector<uint32_t>> lun_ids_by_problem;
  for (const auto& lun : status.lun_healths()) {
    if (!lun.problem().empty()) {
      lun_ids_by_problem[lun.problem()].push_back(lun.lun_id());
    }
  }
  return absl::StrJoin(
      lun_ids_by_problem, "; ", [](std::string* text, const auto& entry) {
        absl::StrAppend(text, "LUN ", absl::StrJoin(entry.second, ", "), ": ",
                        entry.first);
      });
}

std::string get_role_name(Role role) {
  switch (role) {
    case Role::kMetadataServer:
      return "metadata-server";
    case Role::kBlockServer:
      return "block-server";
    case Role::kScrubber:
      return "scrubber";
    default:
      return "mount";
  }
}

std::string get_member_state_name(proto::MemberStatus::State state) {
  return absl::AsciiStrToLower(proto::MemberStatus::State_Name(state));
}

}  // namespace arenafs
