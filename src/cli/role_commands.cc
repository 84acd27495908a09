#include <spdlog/spdlog.h>

#include <memory>

#include "block_server/block_server.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/key_file.h"
#include "fuse/mount.h"
#include "metadata_server/memory_limit.h"
#include "metadata_server/metadata_server.h"
#include "monitoring/monitor.h"
#include "scrubber/scrubber.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

constexpr Duration kLeaveTimeout = 2s;

template <typename RoleServer>
Task<Result<void>> serve_until_stop_signal(SystemRuntime& runtime,
                                           RoleServer& server,
                                           std::string name) {
  CO_RETURN_IF_ERROR(co_await server.start());
  spdlog::info("{} started", name);
  co_await runtime.wait_for_stop_signal();
  spdlog::info("{} is stopping", name);
  co_await server.stop();
  co_return {};
}

template <typename RoleServer, typename... Options>
Result<void> run_server(const Config& config, const std::string& name,
                        Options... options) {
  ASSIGN_OR_RETURN(const Key cluster_key, load_cluster_key(config));
  SystemRuntime runtime;
  RoleServer server(runtime, config, name, cluster_key, std::move(options)...);
  ASSIGN_OR_RETURN(const auto monitor,
                   start_monitor(runtime, config, name, server));
  return runtime.run(serve_until_stop_signal(runtime, server, name));
}

Result<void> run_metadata_server(const Config& config,
                                 const std::string& name) {
  return run_server<MetadataServer>(
      config, name,
      MetadataServerOptions{.state_size_limit =
                                metadata_server::find_state_size_limit()});
}

void add_server_command(CLI::App& app, const std::string& command_name,
                        const std::string& description,
                        Result<void> (*run)(const Config&,
                                            const std::string&)) {
  const auto name = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(command_name, description);
  set_config_action(command, [name, run](const Config& config) {
    return run(config, *name);
  });
  add_name_option(command, "--name", *name, "Its name in the configuration");
}

void add_mount_command(CLI::App& app) {
  struct Arguments {
    Principal principal{.role = Role::kMount};
    MountOptions options;
    std::string volume_id;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("mount", "Mount the file system and serve it");
  set_config_action(command, [arguments](const Config& config) -> Result<void> {
    if (!arguments->volume_id.empty() &&
        arguments->volume_id != config.volume_id) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has volume_id={}, expected {}", config.path,
                        format_json(config.volume_id),
                        format_json(arguments->volume_id));
    }
    ASSIGN_OR_RETURN(const Credentials credentials,
                     load_member_credentials(config, arguments->principal));
    return run_mount(config, credentials, arguments->options);
  });
  add_name_option(command, "--name", arguments->principal.name,
                  "This member's name. Its key is NAME.key");
  command
      .add_option("--volume-id", arguments->volume_id,
                  "Refuse a configuration of another volume")
      ->type_name("VOLUME_ID");
  command.add_option("-o", arguments->options.flags, "Options of mount(8)")
      ->type_name("OPTION,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(
          {"ro", "rw", "exec", "noexec", "noatime", "nodev", "nosuid"}));
  command
      .add_option("MOUNTPOINT", arguments->options.mount_point,
                  "An existing directory")
      ->type_name("")
      ->required();
}

Task<Result<void>> scrub_until_stop_signal(SystemRuntime& runtime,
                                           Scrubber& scrubber,
                                           std::string name) {
  // Only a wrong key ends the wait.
  CO_RETURN_IF_ERROR(co_await scrubber.wait_until_live(kNoDeadline));
  spdlog::info("{} started", name);
  co_await runtime.wait_for_stop_signal();
  spdlog::info("{} is stopping", name);
  const Result<void> result =
      co_await scrubber.leave(runtime.get_time() + kLeaveTimeout);
  if (result.has_error()) {
    spdlog::warn("cannot leave the cluster: {}", result.get_error().message);
  }
  co_return {};
}

void add_scrubber_command(CLI::App& app) {
  const auto principal =
      std::make_shared<Principal>(Principal{Role::kScrubber});
  CLI::App& command = *app.add_subcommand(
      "scrubber", "Verify data and metadata in the background");
  set_config_action(command, [principal](const Config& config) -> Result<void> {
    ASSIGN_OR_RETURN(const Credentials credentials,
                     load_member_credentials(config, *principal));
    SystemRuntime runtime;
    Scrubber scrubber(runtime, config, credentials);
    ASSIGN_OR_RETURN(
        const auto monitor,
        start_monitor(runtime, config, *principal, scrubber.get_membership()));
    return runtime.run(
        scrub_until_stop_signal(runtime, scrubber, principal->name));
  });
  add_name_option(command, "--name", principal->name,
                  "This member's name. Its key is NAME.key");
}

}  // namespace

void add_role_commands(CLI::App& app) {
  add_server_command(app, "metadata-server",
                     "Run one replica of the metadata store",
                     run_metadata_server);
  add_server_command(app, "block-server", "Serve the LUNs of one block server",
                     run_server<BlockServer>);
  add_mount_command(app);
  add_scrubber_command(app);
}

}  // namespace arenafs
