#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "block_server/block_server.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/commands/mount_command.h"
#include "cli/key_file.h"
#include "config/config_file.h"
#include "lun_fence/factory.h"
#include "metadata_server/memory_limit.h"
#include "metadata_server/metadata_server.h"
#include "monitoring/monitor.h"
#include "scrubber/scrubber.h"
#include "system/descriptor_table.h"
#include "system/host_name_watcher.h"
#include "system/system_network.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

constexpr Duration kLeaveTimeout = 2s;
// Longer than at a stop: without the release, the new host needs an
// attestation.
constexpr Duration kReleaseTimeoutAfterMove = 10s;

// Runs the task that `serve` returns for the runtime and the server. All
// sockets and files of the server are closed on return.
template <typename RoleServer, typename OptionsFactory>
Result<void> run_server(const Config& config, const std::string& name,
                        const auto& serve, OptionsFactory make_options) {
  ASSIGN_OR_RETURN(const Key cluster_key, load_cluster_key(config));
  reserve_descriptor_table();
  SystemRuntime runtime;
  RoleServer server(runtime, config, name, cluster_key, make_options(runtime));
  ASSIGN_OR_RETURN(const auto monitor,
                   start_monitor(runtime, config, name, server));
  return runtime.run(serve(runtime, server, name));
}

Task<Result<void>> serve_until_stop_signal(SystemRuntime& runtime,
                                           MetadataServer& server,
                                           std::string name) {
  CO_RETURN_IF_ERROR(co_await server.start());
  spdlog::info("{} started", name);
  co_await runtime.wait_for_stop_signal();
  spdlog::info("{} is stopping", name);
  co_await server.stop();
  co_return {};
}

Result<void> run_metadata_server(const Config& config,
                                 const std::string& name) {
  return run_server<MetadataServer>(
      config, name, serve_until_stop_signal, [](SystemRuntime& /*runtime*/) {
        return MetadataServerOptions{
            .state_size_limit = metadata_server::find_state_size_limit()};
      });
}

Task<void> notify_on_completion(Task<void> task,
                                std::shared_ptr<Condition> completed) {
  co_await task;
  completed->notify_all();
}

// The task that has not completed runs until SystemRuntime::run() returns.
Task<void> wait_for_task_or_stop_signal(SystemRuntime& runtime,
                                        Task<void> task) {
  const auto completed = std::make_shared<Condition>(runtime);
  runtime.spawn(notify_on_completion(std::move(task), completed));
  runtime.spawn(
      notify_on_completion(runtime.wait_for_stop_signal(), completed));
  if (!SystemRuntime::has_stop_signal()) co_await completed->wait();
}

Task<Result<void>> serve_luns(std::string address, std::string ip_address,
                              SystemRuntime& runtime, BlockServer& server,
                              std::string name) {
  CO_RETURN_IF_ERROR(co_await server.start());
  spdlog::info("{} started", name);
  co_await wait_for_task_or_stop_signal(
      runtime, wait_for_host_location(runtime.get_event_loop(), address,
                                      ip_address, HostLocation::kRemote));
  if (SystemRuntime::has_stop_signal()) {
    spdlog::info("{} is stopping", name);
    co_await server.stop();
    co_return {};
  }
  spdlog::warn(
      "{} has moved from {} to another machine: {} releases its LUNs and does "
      "not listen until the host name returns",
      address, ip_address, name);
  co_await server.stop(kReleaseTimeoutAfterMove);
  co_return {};
}

// The store refuses the host to which the server's name has moved until this
// one releases the LUNs, and peers resolve the name only when they reconnect.
Result<void> run_block_server(const Config& initial_config,
                              const std::string& name) {
  Config config = initial_config;
  while (true) {
    ASSIGN_OR_RETURN(const BlockServerConfig server,
                     find_block_server_config(config, name));
    ASSIGN_OR_RETURN(const std::string ip_address,
                     resolve_ip_address(server.address));
    RETURN_IF_ERROR(run_server<BlockServer>(
        config, name, std::bind_front(serve_luns, server.address, ip_address),
        [&](SystemRuntime& runtime) {
          return make_lun_fence_factory(runtime, config, name);
        }));
    if (SystemRuntime::has_stop_signal()) return {};

    SystemRuntime runtime;
    runtime.run(wait_for_task_or_stop_signal(
        runtime,
        wait_for_host_location(runtime.get_event_loop(), server.address,
                               ip_address, HostLocation::kLocal)));
    if (SystemRuntime::has_stop_signal()) return {};
    spdlog::info("{} resolves to this machine again", server.address);
    // LUNs can have been attached or moved since the start.
    ASSIGN_OR_RETURN(config, load_config(initial_config.path));
  }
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
                     run_block_server);
  add_mount_command(app);
  add_scrubber_command(app);
}

}  // namespace arenafs
