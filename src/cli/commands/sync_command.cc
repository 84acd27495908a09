// `sync`.
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "cli/commands.h"
#include "cli/mount_entries.h"
#include "cli/sync/tree_sync.h"
#include "cli/temporary_member.h"
#include "cli/text_output.h"
#include "cli/volume_path.h"
#include "protocol/mount_source.h"

namespace arenafs {
namespace {

struct SyncArguments {
  std::string source;
  std::string destination;
  bool should_verify = false;
};

Result<tree_sync::Destination> find_sync_destination(AdminClient& client,
                                                     const std::string& path) {
  const auto get_id = [](const proto::InodeInfo& directory) {
    return InodeId{directory.attributes().inode_id()};
  };
  const Result<proto::InodeInfo> existing = inspect_path(client, path + "/");
  if (!existing.has_error())
    return tree_sync::Destination{get_id(existing.get_value())};
  if (!existing.has_error(ErrorCode::kNotFound)) return existing.get_error();
  const auto target = (std::filesystem::path(path) / "").parent_path();
  ASSIGN_OR_RETURN(const proto::InodeInfo parent,
                   inspect_parent(client, target));
  return tree_sync::Destination{get_id(parent), target.filename()};
}

Result<std::set<dev_t>> list_volume_devices(const Config& config) {
  ASSIGN_OR_RETURN(const std::vector<MountEntry> mounts, read_mount_entries());
  std::set<dev_t> devices;
  for (const MountEntry& mount : mounts) {
    if (mount.source == get_mount_source(config.volume_id))
      devices.insert(mount.device);
  }
  return devices;
}

std::string format_sync_summary(const tree_sync::Summary& summary,
                                double elapsed_seconds) {
  const uint64_t entry_count = summary.copied_count + summary.updated_count +
                               summary.unchanged_count + summary.failed_count;
  std::string text = fmt::format(
      "{} copied, {} updated, {} unchanged, {} failed; {} written",
      summary.copied_count, summary.updated_count, summary.unchanged_count,
      summary.failed_count, format_byte_count(summary.copied_byte_count));
  if (summary.verified_byte_count > 0)
    text += ", " + format_byte_count(summary.verified_byte_count) + " verified";
  const auto get_rate = [&](uint64_t count) {
    return static_cast<uint64_t>(static_cast<double>(count) / elapsed_seconds);
  };
  return fmt::format("{} in {:.1f} s ({} entries/s, {}/s)", text,
                     elapsed_seconds, get_rate(entry_count),
                     format_byte_count(get_rate(summary.copied_byte_count)));
}

Json describe_sync_summary(const tree_sync::Summary& summary, bool is_complete,
                           double elapsed_seconds) {
  return {{"is_complete", is_complete},
          {"copied", summary.copied_count},
          {"updated", summary.updated_count},
          {"unchanged", summary.unchanged_count},
          {"failed", summary.failed_count},
          {"mismatches", summary.mismatch_count},
          {"with_unsupported_attributes", summary.unsupported_attribute_count},
          {"copied_bytes", summary.copied_byte_count},
          {"verified_bytes", summary.verified_byte_count},
          {"seconds", elapsed_seconds}};
}

void print_sync_warnings(const tree_sync::Summary& summary) {
  if (summary.mismatch_count > 0) {
    fmt::print(stderr,
               "{} existing files had other data, despite an equal size and "
               "modification time\n",
               summary.mismatch_count);
  }
  if (summary.unsupported_attribute_count > 0) {
    fmt::print(stderr,
               "{} entries have extended attributes that arenafs cannot store, "
               "such as NFS 4 ACLs. Those were not copied\n",
               summary.unsupported_attribute_count);
  }
}

Result<void> run_sync(AdminClient& client, const SyncArguments& arguments,
                      bool is_json) {
  const Descriptor source(
      open(arguments.source.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (source.get() < 0) {
    const std::string cause = describe_errno(errno);
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot open the source directory {}: {}",
                      format_json(arguments.source), cause);
  }
  tree_sync::Request request{.source_descriptor = source.get(),
                             .should_verify = arguments.should_verify};
  ASSIGN_OR_RETURN(request.destination,
                   find_sync_destination(client, arguments.destination));
  ASSIGN_OR_RETURN(request.volume_devices,
                   list_volume_devices(client.get_config()));
  const TimePoint start_time = client.get_runtime().get_time();
  const auto get_elapsed_seconds = [&] {
    const Duration elapsed = client.get_runtime().get_time() - start_time;
    return std::chrono::duration<double>(elapsed).count();
  };
  // On a terminal, the next line replaces a line of progress.
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const char* line_start = is_terminal ? "\x1b[K" : "";
  request.report_progress = [&](const tree_sync::Summary& progress) {
    fmt::print(stderr, "{}{}{}", line_start,
               format_sync_summary(progress, get_elapsed_seconds()),
               is_terminal ? '\r' : '\n');
  };
  request.report_failure = [&](const std::string& path, const Error& error) {
    fmt::print(stderr, "{}arenafs: {}: {}\n", line_start, format_json(path),
               error.message);
  };

  request.run_member = std::bind_front(run_as_member, std::ref(client), "sync");

  tree_sync::Summary summary;
  const Result<void> result = request.run_member(std::bind_front(
      tree_sync::sync_tree, std::cref(request), std::ref(summary)));
  const bool is_complete = !result.has_error() && summary.failed_count == 0;
  const double seconds = get_elapsed_seconds();
  fmt::print(stderr, "{}", line_start);
  print_sync_warnings(summary);
  fmt::print("{}\n", is_json ? format_json(describe_sync_summary(
                                   summary, is_complete, seconds))
                             : format_sync_summary(summary, seconds));
  if (is_complete) return {};
  return make_error(ErrorCode::kIoError,
                    "the copy is incomplete: {}. The same command resumes it",
                    result.has_error() ? result.get_error().message
                                       : fmt::format("{} entries failed",
                                                     summary.failed_count));
}

}  // namespace

void add_sync_command(CLI::App& app) {
  const auto arguments = std::make_shared<SyncArguments>();
  CLI::App& command = *app.add_subcommand(
      "sync", "Copy a local tree into the volume, in parallel");
  set_report_action(command, [arguments](AdminClient& client, bool is_json) {
    return run_sync(client, *arguments, is_json);
  });
  command
      .add_option("SOURCE", arguments->source,
                  "The local directory whose contents are copied")
      ->type_name("")
      ->required();
  command
      .add_option("DESTINATION", arguments->destination,
                  "A directory of the volume, which is created if necessary")
      ->type_name("")
      ->required();
  command.add_flag("--verify", arguments->should_verify,
                   "Read every file back, also the unchanged ones, and replace "
                   "those that differ");
}

}  // namespace arenafs
