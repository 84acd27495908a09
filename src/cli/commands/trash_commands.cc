#include <absl/strings/ascii.h>
#include <sys/stat.h>

#include <cmath>

#include "cli/commands.h"
#include "cli/text_output.h"
#include "cli/trash_client.h"
#include "cli/trash_restore.h"
#include "cli/volume_path.h"
#include "protocol/directory_snapshot.h"
#include "protocol/limits.h"

namespace arenafs {
namespace {

struct TrashArguments {
  std::string path;
  bool is_json = false;
  std::optional<double> keep_seconds;
  std::optional<double> since_seconds;
  std::optional<uint64_t> id;
  bool inherits_policy = false;
  bool replaces_files = false;
  bool undoes_replacements = false;
  bool includes_earlier_deletions = false;
};

// Returns a predicate for the entries that --since and --id select.
auto make_entry_filter(AdminClient& client, const TrashArguments& arguments) {
  const double now_seconds =
      static_cast<double>(client.get_runtime().get_wall_time_ns()) / 1e9;
  return [now_seconds, &arguments](const proto::TrashEntry& entry) {
    // The time of an entry is rounded down to a second.
    const double age_seconds =
        now_seconds - static_cast<double>(entry.time().seconds() + 1);
    return entry.id() == arguments.id.value_or(entry.id()) &&
           age_seconds <= arguments.since_seconds.value_or(age_seconds);
  };
}

// Returns the listing with only the entries that the arguments select.
Result<TrashListing> select_trash(AdminClient& client,
                                  const TrashArguments& arguments) {
  const auto filter = make_entry_filter(client, arguments);
  ASSIGN_OR_RETURN(TrashListing listing, fetch_trash(client, arguments.path));
  std::erase_if(listing.entries, std::not_fn(filter));
  return listing;
}

Json describe_trash_entry(const proto::TrashEntry& entry) {
  Json json = {{"id", entry.id()}};
  set_path_field(json, "path", entry.path());
  json.update(
      {{"type", get_type_name(entry.attributes().mode())},
       {"size", entry.attributes().size()},
       {"cause",
        absl::AsciiStrToLower(proto::TrashEntry::Cause_Name(entry.cause()))},
       {"uid", entry.has_uid() ? Json(entry.uid()) : Json()},
       {"member",
        entry.member_name().empty() ? Json() : Json(entry.member_name())},
       {"time", format_timestamp(entry.time())},
       {"expiry", format_timestamp(entry.expiry())}});
  return json;
}

Result<void> print_trash(AdminClient& client, const TrashListing& listing,
                         bool is_json) {
  ASSIGN_OR_RETURN(const std::vector<proto::TrashPolicy> applied_policies,
                   fetch_trash_policies(client, listing.path));
  Json entries = Json::array();
  for (const proto::TrashEntry& entry : listing.entries) {
    if (entry.is_restored()) continue;
    Json& row = entries.emplace_back(describe_trash_entry(entry));
    if (is_json) continue;
    row.update({{"path", format_json(entry.path())},
                {"size", format_byte_count(entry.attributes().size())}});
  }
  Json policies = Json::array();
  for (const proto::TrashPolicy& policy : applied_policies) {
    Json& row = policies.emplace_back();
    set_path_field(row, "path", policy.path());
    row["keep_seconds"] = policy.keep_seconds();
    if (is_json) continue;
    row.update({{"path", format_json(policy.path())},
                {"keep", policy.keep_seconds() == 0
                             ? "0s"
                             : format_schedule_period(policy.keep_seconds())}});
  }
  if (is_json) {
    fmt::print("{}\n",
               format_json({{"entries", entries}, {"policies", policies}}));
    return {};
  }
  if (!entries.empty()) {
    fmt::print("{}\n", format_table(entries,
                                    {"path", "type", "cause", "time", "member",
                                     "uid", "size", "id"},
                                    /*first_numeric_index=*/5));
  }
  fmt::print("{}", policies.empty() ? "No policy keeps deletions there\n"
                                    : format_table(policies, {"path", "keep"},
                                                   /*first_numeric_index=*/1));
  return {};
}

Result<void> run_trash_set(AdminClient& client,
                           const TrashArguments& arguments) {
  if (!arguments.keep_seconds && !arguments.inherits_policy)
    return make_error(ErrorCode::kInvalidArgument,
                      "--keep or --inherit is required");
  const std::string& path = arguments.path;
  ASSIGN_OR_RETURN(
      const proto::InodeInfo info,
      inspect_path(client,
                   path.empty() || path.ends_with('/') ? path : path + "/"));
  proto::TrashCommand command;
  proto::TrashPolicy& policy = *command.mutable_set_policy();
  policy.set_directory_id(info.attributes().inode_id());
  if (arguments.keep_seconds)
    policy.set_keep_seconds(
        static_cast<uint64_t>(std::ceil(*arguments.keep_seconds)));
  RETURN_IF_ERROR(run_trash_command(client, command));
  return print_trash(client, {.path = info.path()}, arguments.is_json);
}

Result<void> run_trash_list(AdminClient& client,
                            const TrashArguments& arguments) {
  ASSIGN_OR_RETURN(const TrashListing listing, select_trash(client, arguments));
  return print_trash(client, listing, arguments.is_json);
}

void print_restore_result(const TrashRestoreResult& result, bool is_json) {
  if (is_json) {
    Json json = {{"restored_count", result.restored_count},
                 {"skipped", Json::array()}};
    for (const std::string& path : result.skipped_paths)
      set_path_field(json["skipped"].emplace_back(), "path", path);
    for (const std::string& path : result.omitted_paths)
      set_path_field(json["omitted"].emplace_back(), "path", path);
    return fmt::print("{}\n", format_json(json));
  }
  for (const std::string& path : result.skipped_paths)
    fmt::print("Skipped {}: its name is in use\n", format_json(path));
  if (!result.omitted_paths.empty()) {
    fmt::print(
        "Omitted {} temporary files and earlier deletions, which `arenafs "
        "trash list` shows: restore one by its path, or the earlier deletions "
        "with --all\n",
        result.omitted_paths.size());
  }
  fmt::print("Restored {} entries\n", result.restored_count);
}

Result<void> run_trash_restore(AdminClient& client,
                               const TrashArguments& arguments) {
  using enum TrashRestoreMode;
  const TrashRestoreOptions options{
      .mode = arguments.undoes_replacements ? kUndoReplacements
              : arguments.replaces_files    ? kReplaceFiles
                                            : kKeepFiles,
      .filter = make_entry_filter(client, arguments),
      .names_one_entry = arguments.id.has_value(),
      .includes_earlier_deletions = arguments.includes_earlier_deletions};
  ASSIGN_OR_RETURN(const std::string volume_path,
                   resolve_deleted_path(client, arguments.path));
  ASSIGN_OR_RETURN(const TrashRestoreResult result,
                   restore_trash(client, volume_path, options));
  print_restore_result(result, arguments.is_json);
  return {};
}

Result<void> run_trash_purge(AdminClient& client,
                             const TrashArguments& arguments) {
  ASSIGN_OR_RETURN(const TrashListing before, select_trash(client, arguments));
  RETURN_IF_ERROR(purge_trash_entries(client, before.entries));
  ASSIGN_OR_RETURN(const TrashListing after,
                   fetch_volume_trash(client, before.path));
  const auto purged_count = std::ranges::count_if(
      before.entries, [&](const proto::TrashEntry& entry) {
        return !entry.is_restored() &&
               !std::ranges::binary_search(after.entries, entry.id(), {},
                                           &proto::TrashEntry::id);
      });
  fmt::print("{}\n", arguments.is_json
                         ? format_json({{"purged_count", purged_count}})
                         : fmt::format("Purged {} entries", purged_count));
  return {};
}

}  // namespace

void add_trash_commands(CLI::App& app) {
  const auto arguments = std::make_shared<TrashArguments>();
  CLI::App& group =
      *app.add_subcommand("trash", "Get back deleted and overwritten files");
  require_one_subcommand(group);
  const auto add_command = [&](const char* name, const char* description,
                               auto run) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    set_admin_action(command, [arguments, run](AdminClient& client) {
      return run(client, *arguments);
    });
    command
        .add_option("PATH", arguments->path,
                    "A path in a mount, or from the file system's root")
        ->required();
    command.add_flag("--json", arguments->is_json, "Print JSON");
    return command;
  };
  const auto add_duration = [](CLI::App& command, const char* name,
                               std::optional<double>& seconds,
                               const char* description) {
    command.add_option(name, seconds, description)
        ->type_name("DURATION")
        ->transform(make_seconds_transformer(0, kMaxTrashSeconds));
  };
  const auto add_selection = [&](CLI::App& command) -> CLI::App& {
    add_duration(command, "--since", arguments->since_seconds,
                 "Only the deletions of this last period, such as 10m");
    command.add_option("--id", arguments->id, "Only the entry with this id")
        ->check(CLI::PositiveNumber);
    return command;
  };

  CLI::App& set = add_command(
      "set", "Set how long a directory keeps its deletions", run_trash_set);
  add_duration(set, "--keep", arguments->keep_seconds,
               "Such as 24h or 7d. 0s keeps nothing");
  set.add_flag("--inherit", arguments->inherits_policy,
               "Use the policy of the parent directory")
      ->excludes("--keep");
  add_selection(add_command("list", "List the deletions at or below PATH",
                            run_trash_list));
  CLI::App& restore = add_selection(
      add_command("restore", "Restore a file, or everything below a directory",
                  run_trash_restore));
  restore.add_flag("--replace", arguments->replaces_files,
                   "Also restore files whose names are in use");
  restore
      .add_flag("--undo", arguments->undoes_replacements,
                "Restore only the files that a restore has replaced")
      ->excludes("--replace");
  restore.add_flag(
      "--all", arguments->includes_earlier_deletions,
      "Also restore what was deleted before a directory's removal");
  add_selection(add_command("purge",
                            "Erase the deletions at or below PATH for good",
                            run_trash_purge));
}

}  // namespace arenafs
