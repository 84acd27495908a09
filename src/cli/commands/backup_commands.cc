#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <memory>
#include <set>

#include "backup/backup_file.h"
#include "backup/create.h"
#include "backup/destination_watchdog.h"
#include "backup/restore.h"
#include "backup/retention.h"
#include "base/store_epoch.h"
#include "cli/admin_client.h"
#include "cli/commands.h"
#include "cli/maintenance_client.h"
#include "cli/snapshot_client.h"
#include "metadata/lun_removal.h"
#include "scrubber/admin_access.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

// Bounds the wait for adopted LUNs.
constexpr Duration kOpenTimeout = 30s;

struct BackupArguments {
  std::string path;
  bool is_json = false;
  // Zero keeps every backup.
  uint32_t keep_count = 0;
  bool holds_snapshot = false;
  backup::RestoreOptions restore;
  std::vector<uint32_t> lun_ids;
};

backup::AdminContext make_context(AdminClient& client) {
  return {client.get_runtime(), client.get_config(), client.get_credentials()};
}

Json describe_backup(const std::string& path, const proto::BackupHeader& header,
                     uint64_t file_size) {
  return {{"path", path},
          {"file_size", file_size},
          {"volume_id", header.volume_id()},
          {"time", format_timestamp(header.time())},
          {"store_epoch", get_store_epoch(header.log_index())},
          {"log_index", header.log_index()}};
}

void print_report(const Json& report, bool is_json) {
  if (is_json) return fmt::print("{}\n", format_json(report));
  for (const auto& field : report.items()) {
    fmt::print("{:<14}{}\n", field.key(), format_json(field.value()));
  }
}

bool is_destination_directory(const fs::path& path) {
  const backup::DestinationWatchdog watchdog(path);
  return fs::is_directory(path);
}

Task<Result<backup::CreatedBackup>> stream_backup(
    AdminClient& client, backup::BackupFileWriter& writer,
    proto::BackupHeader header) {
  scrubber::AdminAccess access(client.get_runtime(), client.get_config(),
                               client.get_credentials());
  co_return co_await backup::create_backup(access, writer, std::move(header));
}

// Deletes the snapshots of the root that are named after backup files.
Result<void> release_snapshots(AdminClient& client,
                               const std::vector<std::string>& file_names) {
  if (file_names.empty()) return {};
  ASSIGN_OR_RETURN(const SnapshotDirectory root,
                   fetch_snapshot_directory(client, kRootInodeId));
  for (const proto::DirectorySnapshot& snapshot : root.snapshots) {
    if (std::ranges::count(file_names, snapshot.name()) > 0)
      RETURN_IF_ERROR(delete_snapshot(client, snapshot.id()));
  }
  return {};
}

// Returns the header for `path`, with the snapshots that have expired or expire
// with this backup.
Result<proto::BackupHeader> start_header(AdminClient& client,
                                         const fs::path& path,
                                         uint32_t keep_count) {
  ASSIGN_OR_RETURN(const SnapshotDirectory root,
                   fetch_snapshot_directory(client, kRootInodeId));
  proto::BackupHeader header;
  if (std::ranges::none_of(root.snapshots, backup::is_generated_name,
                           &proto::DirectorySnapshot::name)) {
    return header;
  }
  SystemRuntime& runtime = client.get_runtime();
  header.set_volume_id(client.get_config().volume_id);
  ASSIGN_OR_RETURN(
      std::set<std::string> names,
      runtime.run(backup::list_expired_snapshots(
          runtime.get_storage(), path.parent_path(), header.volume_id())));
  if (keep_count > 0) {
    ASSIGN_OR_RETURN(const backup::ExpiredBackups expired,
                     runtime.run(backup::find_expired_backups(
                         runtime.get_storage(), path, header, keep_count)));
    names.insert(expired.snapshot_names.begin(), expired.snapshot_names.end());
  }
  for (const proto::DirectorySnapshot& snapshot : root.snapshots) {
    if (names.contains(snapshot.name()))
      header.add_expired_snapshot_names(snapshot.name());
  }
  return header;
}

// The snapshot never exists without a file of its name, by which a later --keep
// finds it.
Result<backup::CreatedBackup> write_backup_file(
    AdminClient& client, const fs::path& path,
    const BackupArguments& arguments) {
  SystemRuntime& runtime = client.get_runtime();
  ASSIGN_OR_RETURN(
      proto::BackupHeader header,
      start_header(client, fs::absolute(path), arguments.keep_count));
  backup::BackupFileWriter writer(runtime.get_storage(), path);
  RETURN_IF_ERROR(runtime.run(writer.open_file(client.get_config().volume_id)));
  const auto create_contents = [&]() -> Result<backup::CreatedBackup> {
    if (arguments.holds_snapshot) {
      RETURN_IF_ERROR(create_snapshot(
          client, {.inode_id = to_integer(kRootInodeId), .path = "/"},
          path.filename()));
    }
    return runtime.run(stream_backup(client, writer, std::move(header)));
  };
  Result<backup::CreatedBackup> created = create_contents();
  if (!created.has_error()) return created;
  if (arguments.holds_snapshot &&
      release_snapshots(client, {path.filename()}).has_error()) {
    spdlog::warn(
        "the snapshot {} of the failed backup can remain, until --keep removes "
        "its partial file",
        path.filename().string());
  } else {
    std::ignore = runtime.run(writer.discard_file());
  }
  return created;
}

Result<void> run_create(AdminClient& client, const BackupArguments& arguments) {
  fs::path path = arguments.path;
  if (is_destination_directory(path)) {
    path /= backup::generate_backup_name();
  } else if (arguments.keep_count > 0 || arguments.holds_snapshot ||
             !path.has_filename()) {
    return make_error(ErrorCode::kNotDirectory, "{} is not a directory",
                      arguments.path);
  }
  // Fails early, and describes the replicas, if there is no leader.
  proto::MetadataRequest request;
  request.mutable_scrub()->mutable_get_status();
  RETURN_IF_ERROR(client.call_leader(request));

  ASSIGN_OR_RETURN(const backup::CreatedBackup created,
                   write_backup_file(client, path, arguments));
  print_report(describe_backup(path, created.header, created.file_size),
               arguments.is_json);
  request.mutable_record_backup()->set_log_index(created.header.log_index());
  if (const auto recorded = client.call_leader(request); recorded.has_error()) {
    spdlog::warn(
        "the backup is complete, but the store has not recorded its time: {}",
        recorded.get_error().message);
  }
  if (arguments.keep_count == 0) return {};
  SystemRuntime& runtime = client.get_runtime();
  ASSIGN_OR_RETURN(
      const backup::ExpiredBackups expired,
      runtime.run(backup::find_expired_backups(
          runtime.get_storage(), path, created.header, arguments.keep_count)));
  RETURN_IF_ERROR(release_snapshots(client, expired.snapshot_names));
  return runtime.run(
      backup::remove_backups(runtime.get_storage(), expired.paths));
}

Result<void> run_verify(const BackupArguments& arguments) {
  SystemRuntime runtime;
  ASSIGN_OR_RETURN(
      const backup::Backup loaded,
      runtime.run(backup::load_backup(runtime.get_storage(), arguments.path)));
  const proto::ClusterStatus status = loaded.state.get_status();
  const std::vector<std::string> violations = loaded.state.check_invariants();
  Json report =
      describe_backup(arguments.path, loaded.header, loaded.file_size);
  report["inode_count"] = status.usage().inode_count();
  report["used_bytes"] =
      status.usage().capacity_bytes() - status.usage().free_bytes();
  report["lun_count"] = status.luns_size();
  report["violations"] = violations;
  print_report(report, arguments.is_json);
  if (violations.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} is intact, but its metadata has violation_count={}",
                    arguments.path, violations.size());
}

Result<void> run_restore(AdminClient& client,
                         const backup::RestoreOptions& options) {
  ASSIGN_OR_RETURN(const backup::RestoreReport report,
                   client.get_runtime().run(
                       backup::restore_backup(make_context(client), options)));
  fmt::print("Restored the metadata of {} to {} as store epoch {}\n",
             format_timestamp(report.header.time()), options.replica_name,
             report.store_epoch);
  for (const LunId lun_id : report.added_lun_ids) {
    fmt::print("LUN {} is not in the backup, and will count as empty\n",
               lun_id);
  }
  for (const LunId lun_id : report.removed_lun_ids) {
    fmt::print("LUN {} was removed before the backup, and stays closed\n",
               lun_id);
  }
  for (const LunId lun_id : report.missing_lun_ids) {
    fmt::print(stderr,
               "arenafs: LUN {} is in the backup, but on no block server\n",
               lun_id);
  }
  fmt::print(
      "Start every metadata server, then open the LUNs with "
      "`arenafs backup adopt --all`\n");
  return {};
}

std::optional<uint64_t> find_leader_epoch(const ServerStatuses& statuses) {
  for (const auto& status : statuses.replicas) {
    if (get_replica_state(status) == "leader")
      return get_store_epoch(status.get_value().term());
  }
  return std::nullopt;
}

// Only a leader proves that a store exists in the later epoch.
Result<void> check_equal_epochs(const ServerStatuses& statuses) {
  std::set<uint64_t> store_epochs;
  for (const auto& status : statuses.block_servers) {
    if (!status.has_error())
      store_epochs.insert(backup::get_reserved_epoch(status.get_value()));
  }
  if (store_epochs.size() <= 1) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the block servers are in the store epochs {}, and no replica leads: "
      "start the restored metadata servers, or repeat an interrupted restore",
      fmt::join(store_epochs, ", "));
}

// Also succeeds for a LUN that the store has removed, which never opens.
Result<void> check_lun_open(MaintenanceClient& client,
                            const BlockServerConfig& server, LunId lun_id) {
  ASSIGN_OR_RETURN(
      const proto::LunAttachment attachment,
      client.inspect_lun(server.name, server.address, to_integer(lun_id)));
  if (attachment.is_open()) return {};
  if (attachment.problem().find(metadata::kRemovedLunMessage) !=
      std::string::npos) {
    // The problem can be a reply of the lost store.
    ASSIGN_OR_RETURN(const proto::Topology topology, client.get_topology());
    if (std::ranges::count(topology.luns(), to_integer(lun_id),
                           &proto::Lun::lun_id) == 0) {
      fmt::print("LUN {} is {}\n", lun_id, attachment.problem());
      return {};
    }
  }
  return make_error(ErrorCode::kBusy, "LUN {} on {} is adopted, but {}", lun_id,
                    server.name, attachment.problem());
}

// The file can have assigned the LUN to `server` after its start. Once a server
// has registered the LUN with the restored store, only `lun move` reassigns it.
Result<void> attach_unadopted_lun(MaintenanceClient& client,
                                  const BlockServerConfig& server,
                                  LunId lun_id) {
  const uint32_t id = to_integer(lun_id);
  ASSIGN_OR_RETURN(const proto::LunAttachment attachment,
                   client.inspect_lun(server.name, server.address, id));
  if (attachment.is_attached()) return {};
  ASSIGN_OR_RETURN(const proto::Topology topology, client.get_topology());
  const auto lun = std::ranges::find(topology.luns(), id, &proto::Lun::lun_id);
  if (lun == topology.luns().end() || lun->incarnation() != 0) return {};
  RETURN_IF_ERROR(
      client.inspect_lun(server.name, server.address, id, /*attach=*/true));
  return {};
}

// An empty `lun_ids` selects every LUN.
Result<void> run_adopt(AdminClient& client,
                       const std::vector<uint32_t>& lun_ids) {
  std::set<uint32_t> unknown_ids(lun_ids.begin(), lun_ids.end());
  std::vector<std::pair<const BlockServerConfig*, LunId>> targets;
  for (const BlockServerConfig& server : client.get_config().block_servers) {
    for (const LunConfig& lun : server.luns) {
      if (lun_ids.empty() || unknown_ids.erase(to_integer(lun.id)) == 1) {
        targets.emplace_back(&server, lun.id);
      }
    }
  }
  if (!unknown_ids.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the configuration has no LUN {}",
                      fmt::join(unknown_ids, ", "));
  }
  const ServerStatuses statuses = client.probe_servers();
  const std::optional<uint64_t> leader_epoch = find_leader_epoch(statuses);
  if (!leader_epoch) RETURN_IF_ERROR(check_equal_epochs(statuses));
  for (const auto& [server, lun_id] : targets) {
    if (leader_epoch) {
      MaintenanceClient maintenance(client, kOpenTimeout);
      RETURN_IF_ERROR(attach_unadopted_lun(maintenance, *server, lun_id));
    }
    ASSIGN_OR_RETURN(
        const uint64_t store_epoch,
        client.get_runtime().run(backup::adopt_lun(
            make_context(client), *server, lun_id, leader_epoch.value_or(0))));
    fmt::print("LUN {} is in store epoch {}\n", lun_id, store_epoch);
  }
  if (!leader_epoch) {
    fmt::print(
        "No replica leads. The LUNs open when one does: run `arenafs "
        "wait-healthy`\n");
    return {};
  }
  MaintenanceClient maintenance(client, kOpenTimeout);
  for (const auto& target : targets) {
    RETURN_IF_ERROR(maintenance.repeat_step([&] {
      return check_lun_open(maintenance, *target.first, target.second);
    }));
  }
  return {};
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App& group =
      *app.add_subcommand("backup", "Back up and restore the metadata");
  require_one_subcommand(group);

  CLI::App& create = *group.add_subcommand(
      "create", "Write the metadata of the running cluster to a file");
  set_admin_action(create, [arguments](AdminClient& client) {
    return run_create(client, *arguments);
  });
  create
      .add_option("PATH", arguments->path,
                  "A file, or a directory in which to create one")
      ->required();
  create
      .add_option("--keep", arguments->keep_count,
                  "Remove all but the newest COUNT backups in the directory")
      ->type_name("COUNT")
      ->check(CLI::Range(1, 1'000'000).description(""));
  create.add_flag("--snapshot", arguments->holds_snapshot,
                  "Keep the data of every file in a snapshot of the root until "
                  "--keep removes the backup");
  create.add_flag("--json", arguments->is_json, "Print JSON");

  CLI::App& verify = *group.add_subcommand(
      "verify", "Check the checksums and the metadata of a backup, offline");
  set_action(verify, [arguments] { return run_verify(*arguments); });
  verify.add_option("FILE", arguments->path, "The backup")->required();
  verify.add_flag("--json", arguments->is_json, "Print JSON");

  CLI::App& restore = *group.add_subcommand(
      "restore", "Replace a lost metadata store with a backup");
  set_admin_action(restore, [arguments](AdminClient& client) {
    return run_restore(client, arguments->restore);
  });
  restore.add_option("FILE", arguments->restore.backup_path, "The backup")
      ->required();
  add_name_option(restore, "--name", arguments->restore.replica_name,
                  "The replica on this machine. The others copy its state");
  restore.add_flag("--force", arguments->restore.force,
                   "Erase a replica that the directory holds");
  restore.add_flag("--attest-stopped", arguments->restore.attests_stopped,
                   "Every old replica that is unreachable is off, so do not "
                   "wait for its lease");

  CLI::App& adopt = *group.add_subcommand(
      "adopt", "Open LUNs for the restored metadata store");
  set_admin_action(adopt, [arguments](AdminClient& client) {
    return run_adopt(client, arguments->lun_ids);
  });
  CLI::App& selection = *adopt.add_option_group("LUNs");
  selection.add_option("--lun", arguments->lun_ids, "The ids of the LUNs")
      ->type_name("ID");
  selection.add_flag("--all")->description("Every LUN of the configuration");
  selection.require_option(1);
}

}  // namespace arenafs
