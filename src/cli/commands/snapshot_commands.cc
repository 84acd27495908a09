#include <sys/stat.h>

#include <cmath>

#include "cli/commands.h"
#include "cli/snapshot_client.h"
#include "cli/snapshot_restore.h"
#include "cli/text_output.h"
#include "protocol/directory_snapshot.h"

namespace arenafs {
namespace {

struct SnapshotArguments {
  std::string path;
  std::string name;
  bool is_json = false;
  // For `diff`.
  std::string new_name;
  bool lists_files = false;
  // For `schedule`.
  double period_seconds = 0;
  uint64_t keep_count = 0;
  // For `restore` and `clone`.
  std::string subpath;
  std::string target_path;
};

Json describe_snapshot(const proto::DirectorySnapshot& snapshot) {
  Json json;
  set_path_field(json, "path", snapshot.path());
  set_path_field(json, "name", snapshot.name());
  json.update(
      {{"time", format_timestamp(snapshot.time())},
       {"used_bytes", snapshot.used_bytes()},
       {"inode_count", snapshot.file_count() + snapshot.directory_count()},
       {"replaced_bytes", snapshot.replaced_bytes()},
       {"period_seconds", snapshot.period_seconds() == 0
                              ? Json()
                              : Json(snapshot.period_seconds())}});
  return json;
}

void print_directory(const SnapshotDirectory& directory, bool is_json) {
  Json snapshots = Json::array();
  for (const proto::DirectorySnapshot& snapshot : directory.snapshots) {
    Json& row = snapshots.emplace_back(describe_snapshot(snapshot));
    if (is_json) continue;
    row.update({{"path", format_json(snapshot.path())},
                {"name", format_json(snapshot.name())},
                {"used", format_byte_count(snapshot.used_bytes())},
                {"replaced", format_byte_count(snapshot.replaced_bytes())}});
  }
  Json schedules = Json::array();
  for (const proto::SnapshotSchedule& schedule : directory.schedules) {
    Json& row = schedules.emplace_back();
    set_path_field(row, "path", schedule.path());
    row.update({{"period_seconds", schedule.period_seconds()},
                {"keep_count", schedule.keep_count()}});
    if (is_json) continue;
    row.update({{"path", format_json(schedule.path())},
                {"every", format_schedule_period(schedule.period_seconds())},
                {"keep", schedule.keep_count()}});
  }
  if (is_json)
    return fmt::print("{}\n", format_json({{"snapshots", snapshots},
                                           {"schedules", schedules}}));
  fmt::print("{}", format_table(snapshots,
                                {"path", "name", "time", "used", "inode_count",
                                 "replaced"},
                                /*first_numeric_index=*/3));
  if (!schedules.empty())
    fmt::print("\n{}", format_table(schedules, {"path", "every", "keep"},
                                    /*first_numeric_index=*/1));
}

void print_result(std::string_view verb,
                  const proto::DirectorySnapshot& snapshot, bool is_json) {
  if (is_json)
    return fmt::print("{}\n", format_json(describe_snapshot(snapshot)));
  fmt::print("{} the snapshot {} of {}\n", verb, format_json(snapshot.name()),
             format_json(snapshot.path()));
}

Result<void> run_create(AdminClient& client, const SnapshotDirectory& directory,
                        const SnapshotArguments& arguments) {
  ASSIGN_OR_RETURN(const proto::DirectorySnapshot snapshot,
                   create_snapshot(client, directory, arguments.name));
  print_result("Created", snapshot, arguments.is_json);
  return {};
}

Result<void> run_delete(AdminClient& client, const SnapshotDirectory& directory,
                        const SnapshotArguments& arguments) {
  ASSIGN_OR_RETURN(const proto::DirectorySnapshot snapshot,
                   directory.find_snapshot(arguments.name));
  RETURN_IF_ERROR(delete_snapshot(client, snapshot.id()));
  print_result("Deleted", snapshot, arguments.is_json);
  return {};
}

Result<void> run_list(AdminClient& /*client*/,
                      const SnapshotDirectory& directory,
                      const SnapshotArguments& arguments) {
  print_directory(directory, arguments.is_json);
  return {};
}

Result<void> run_schedule(AdminClient& client,
                          const SnapshotDirectory& directory,
                          const SnapshotArguments& arguments) {
  const auto period_seconds = static_cast<uint64_t>(arguments.period_seconds);
  if (std::floor(arguments.period_seconds) != arguments.period_seconds) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--every must be a whole number of seconds");
  }
  if (arguments.keep_count == 0 &&
      std::ranges::count(directory.schedules, period_seconds,
                         &proto::SnapshotSchedule::period_seconds) == 0) {
    return make_error(
        ErrorCode::kNotFound, "{} has no schedule with --every {}",
        format_json(directory.path), format_schedule_period(period_seconds));
  }
  proto::DirectorySnapshotCommand command;
  command.mutable_set_schedule()->set_root_id(directory.inode_id);
  command.mutable_set_schedule()->set_period_seconds(period_seconds);
  command.mutable_set_schedule()->set_keep_count(arguments.keep_count);
  RETURN_IF_ERROR(run_snapshot_command(client, command));
  ASSIGN_OR_RETURN(const SnapshotDirectory updated,
                   fetch_snapshot_directory(client, arguments.path));
  print_directory(updated, arguments.is_json);
  return {};
}

Result<void> run_diff(AdminClient& client, const SnapshotDirectory& directory,
                      const SnapshotArguments& arguments) {
  ASSIGN_OR_RETURN(const proto::DirectorySnapshot old_snapshot,
                   directory.find_snapshot(arguments.name));
  ASSIGN_OR_RETURN(const proto::DirectorySnapshot new_snapshot,
                   directory.find_snapshot(arguments.new_name));
  ASSIGN_OR_RETURN(const metadata::PathChanges changes,
                   fetch_changes(client, old_snapshot.id(), new_snapshot.id()));
  Json rows = Json::array();
  for (const auto& [relative_path, change] : changes) {
    const std::string path = relative_path.empty() ? "." : relative_path;
    const bool is_removed = !change.has_new_attributes();
    const proto::Attributes& attributes =
        is_removed ? change.old_attributes() : change.new_attributes();
    const char* kind = is_removed                    ? "removed"
                       : change.has_old_attributes() ? "modified"
                                                     : "added";
    if (arguments.lists_files) {
      // rsync takes a name that starts with # or ; for a comment.
      if (!is_removed) fmt::print("./{}{}", path, '\0');
    } else if (arguments.is_json) {
      Json& row = rows.emplace_back(Json{{"change", kind}});
      set_path_field(row, "path", path);
      row.update({{"type", get_type_name(attributes.mode())},
                  {"size", attributes.size()}});
    } else {
      fmt::print("{:<8}  {}\n", kind,
                 format_json(S_ISDIR(attributes.mode()) ? path + "/" : path));
    }
  }
  if (arguments.is_json) fmt::print("{}\n", format_json(rows));
  return {};
}

Result<void> run_restore(AdminClient& client,
                         const SnapshotDirectory& directory,
                         const SnapshotArguments& arguments) {
  ASSIGN_OR_RETURN(
      const RestoreSummary summary,
      restore_snapshot(client, directory, arguments.name, arguments.subpath));
  if (arguments.is_json) {
    fmt::print(
        "{}\n",
        format_json({{"path_count", summary.path_count},
                     {"undo_snapshot",
                      summary.undo_name ? Json(*summary.undo_name) : Json()}}));
  } else if (summary.undo_name) {
    fmt::print("Restored {} paths. The snapshot {} has the earlier contents\n",
               summary.path_count, *summary.undo_name);
  } else {
    fmt::print("Nothing differs from the snapshot\n");
  }
  return {};
}

Result<void> run_clone(AdminClient& client, const SnapshotDirectory& directory,
                       const SnapshotArguments& arguments) {
  ASSIGN_OR_RETURN(const RestoreSummary summary,
                   clone_snapshot(client, directory, arguments.name,
                                  arguments.subpath, arguments.target_path));
  if (arguments.is_json) {
    fmt::print("{}\n", format_json(Json{{"path_count", summary.path_count}}));
  } else {
    fmt::print("Cloned {} paths to {}\n", summary.path_count,
               format_json(arguments.target_path));
  }
  return {};
}

}  // namespace

void add_snapshot_commands(CLI::App& app) {
  const auto arguments = std::make_shared<SnapshotArguments>();
  CLI::App& group =
      *app.add_subcommand("snapshot", "Keep read-only versions of a directory");
  require_one_subcommand(group);
  const auto add_command = [&](const char* name, const char* description,
                               auto run) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    set_admin_action(
        command, [arguments, run](AdminClient& client) -> Result<void> {
          ASSIGN_OR_RETURN(const SnapshotDirectory directory,
                           fetch_snapshot_directory(client, arguments->path));
          return run(client, directory, *arguments);
        });
    command
        .add_option("PATH", arguments->path,
                    "A directory in a mount, or from the file system's root")
        ->required();
    command.add_flag("--json", arguments->is_json, "Print JSON");
    return command;
  };
  const auto add_name = [&](CLI::App& command) -> CLI::App& {
    command.add_option("NAME", arguments->name, "The name of the snapshot")
        ->required();
    return command;
  };

  add_name(add_command("create", "Create PATH/.snapshots/NAME", run_create));
  add_name(add_command(
      "delete", "Delete a snapshot, and free what only it holds", run_delete));
  add_command("list",
              "List the snapshots and schedules of one directory, or of all",
              run_list)
      .get_option("PATH")
      ->required(false);

  CLI::App& schedule = add_command(
      "schedule", "Create and delete snapshots periodically", run_schedule);
  schedule
      .add_option("--every", arguments->period_seconds,
                  "The period, such as 1h")
      ->type_name("DURATION")
      ->transform(make_seconds_transformer(1, kMaxSchedulePeriodSeconds))
      ->required();
  schedule
      .add_option(
          "--keep", arguments->keep_count,
          "How many to keep. 0 ends the schedule and leaves its snapshots")
      ->type_name("COUNT")
      ->check(CLI::Range(uint64_t{0}, kMaxSnapshotsPerDirectory - 1))
      ->required();

  CLI::App& diff = add_command(
      "diff", "List the paths that differ between two snapshots", run_diff);
  diff.add_option("OLD", arguments->name, "The name of a snapshot")->required();
  diff.add_option("NEW", arguments->new_name, "The name of another one")
      ->required();
  diff.add_flag(
          "--files-from", arguments->lists_files,
          "Print the added and modified paths for rsync --from0 --files-from")
      ->excludes("--json");

  add_name(add_command("restore",
                       "Return a directory to a snapshot, without copying data",
                       run_restore))
      .add_option("--only", arguments->subpath,
                  "Restore only this file or directory, relative to PATH")
      ->type_name("SUBPATH");
  CLI::App& clone = add_name(add_command(
      "clone", "Make a writable copy of a snapshot, without copying data",
      run_clone));
  clone.add_option("TARGET", arguments->target_path, "The new directory")
      ->required();
  clone
      .add_option("--only", arguments->subpath,
                  "Clone only this directory, relative to PATH")
      ->type_name("SUBPATH");
}

}  // namespace arenafs
