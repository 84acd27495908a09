#include "cli/commands/mount_command.h"

#include <sys/sysmacros.h>

#include <cstdlib>
#include <memory>

#include "cli/command.h"
#include "cli/key_file.h"
#include "cli/mount_entries.h"
#include "cli/name_lock.h"
#include "config/config_file.h"
#include "fuse/mount.h"
#include "fuse/takeover/successor.h"
#include "fuse/takeover/supervisor.h"
#include "system/descriptor_table.h"

namespace arenafs {
namespace {

struct MountArguments {
  std::string config_path;
  Principal principal{.role = Role::kMount};
  MountOptions options;
  std::string volume_id;
  bool is_exclusive = false;
  bool is_takeover = false;
  double timeout_seconds = 60;
};

Result<void> run_daemon(const MountArguments& arguments) {
  reserve_descriptor_table();
  ASSIGN_OR_RETURN(Config config, load_config(arguments.config_path));
  if (!arguments.volume_id.empty() && arguments.volume_id != config.volume_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has volume_id={}, expected {}", config.path,
                      format_json(config.volume_id),
                      format_json(arguments.volume_id));
  }
  ASSIGN_OR_RETURN(const Credentials credentials,
                   load_member_credentials(config, arguments.principal));
  ASSIGN_OR_RETURN(
      const NameLock name_lock,
      lock_member_name(config, credentials,
                       arguments.is_exclusive && !fuse::is_successor()));
  MountOptions options = arguments.options;
  config.mount.has_priority |= std::erase(options.flags, "priority") > 0;
  return run_mount(config, credentials, options);
}

// Sends no request to the mount, unless `mount_point` is a symbolic link.
Result<dev_t> find_mount_device(const std::string& mount_point) {
  struct statx status {};
  if (statx(AT_FDCWD, mount_point.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT,
            /*mask=*/0, &status) != 0) {
    return Error{ErrorCode::kInvalidArgument, describe_errno(errno)};
  }
  const dev_t device = makedev(status.stx_dev_major, status.stx_dev_minor);
  ASSIGN_OR_RETURN(const std::vector<MountEntry> entries, read_mount_entries());
  const auto is_match = [&](const MountEntry& entry) {
    return entry.is_arenafs() && entry.device == device;
  };
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 &&
      std::ranges::any_of(entries, is_match)) {
    return device;
  }
  return Error{ErrorCode::kInvalidArgument, "it is no mount point of arenafs"};
}

Result<void> run_takeover(const MountArguments& arguments) {
  const char* default_path = std::getenv("ARENAFS_CONFIG");
  if (arguments.config_path != (default_path != nullptr ? default_path : "")) {
    return Error{ErrorCode::kInvalidArgument,
                 "the new daemon reads the old one's file, so omit --config"};
  }
  if (geteuid() != 0) return Error{ErrorCode::kNotPermitted, "this needs root"};
  ASSIGN_OR_RETURN(const dev_t device,
                   find_mount_device(arguments.options.mount_point));
  ASSIGN_OR_RETURN(
      const proto::TakeoverReply reply,
      fuse::request_takeover(
          device, std::chrono::round<Duration>(std::chrono::duration<double>(
                      arguments.timeout_seconds))));
  fmt::print(
      "Version {} (pid {}) has replaced version {}, with {} open files and a "
      "pause of {} ms.\n",
      reply.version(), reply.process_id(), reply.previous_version(),
      reply.handle_count(), reply.pause_ns() / 1'000'000);
  return {};
}

Result<void> run_mount_command(const MountArguments& arguments) {
  const std::string& mount_point = arguments.options.mount_point;
  if (arguments.is_takeover) {
    const Result<void> result = run_takeover(arguments);
    if (!result.has_error()) return {};
    return make_error(result.get_error().code, "cannot take over {}: {}",
                      mount_point, result.get_error().message);
  }
  if (arguments.config_path.empty()) throw CLI::RequiredError("--config");
  if (arguments.principal.name.empty()) throw CLI::RequiredError("--name");
  if (const std::optional<int> exit_code =
          fuse::try_run_supervisor(mount_point, arguments.options.restarts)) {
    throw CLI::RuntimeError(*exit_code);
  }
  Result<void> result = run_daemon(arguments);
  if (result.has_error()) fuse::report_successor_failure(result.get_error());
  return result;
}

}  // namespace

void add_mount_command(CLI::App& app) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command =
      *app.add_subcommand("mount", "Mount the file system and serve it");
  set_action(command, [arguments] { return run_mount_command(*arguments); });
  add_config_option(command, arguments->config_path)->required(false);
  const std::array daemon_options{
      add_name_option(command, "--name", arguments->principal.name,
                      "This member's name. Its key is NAME.key")
          ->required(false),
      command
          .add_option("--volume-id", arguments->volume_id,
                      "Refuse a configuration of another volume")
          ->type_name("VOLUME_ID"),
      command.add_flag("--exclusive", arguments->is_exclusive,
                       "Refuse a name that a mount on this machine uses"),
      command.add_flag("--restart", arguments->options.restarts,
                       "Mount again after a crash of the daemon"),
      command.add_option("-o", arguments->options.flags, "Options of mount(8)")
          ->type_name("OPTION,...")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->check(CLI::IsMember({"ro", "rw", "exec", "noexec", "noatime",
                                 "nodev", "nosuid", "priority"}))};
  CLI::Option* const takeover = command.add_flag(
      "--takeover", arguments->is_takeover,
      "Replace the running daemon with this program, under running jobs. It "
      "keeps its arguments");
  for (CLI::Option* option : daemon_options) takeover->excludes(option);
  command
      .add_option("--timeout", arguments->timeout_seconds,
                  "The longest wait for a takeover (default: 60s)")
      ->type_name("DURATION")
      ->transform(make_seconds_transformer(1, 3600))
      ->needs(takeover);
  command
      .add_option("MOUNTPOINT", arguments->options.mount_point,
                  "An existing directory")
      ->type_name("")
      ->required();
}

}  // namespace arenafs
