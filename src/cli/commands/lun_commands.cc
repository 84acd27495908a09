#include <algorithm>
#include <memory>
#include <set>

#include "base/store_epoch.h"
#include "block_server/block_server.h"
#include "cli/commands.h"
#include "cli/maintenance_client.h"
#include "config/address_overrides.h"
#include "protocol/server_host.h"

namespace arenafs {
namespace {

struct LunArguments {
  std::vector<uint32_t> lun_ids;
  // The block servers that the administrator attests to be off.
  std::vector<std::string> attested_names;
  bool accepts_data_loss = false;
  bool reuses_space = false;
  bool force = false;
};

// A LUN, and the block server to which the configuration file assigns it.
struct Target {
  uint32_t lun_id;
  const BlockServerConfig* server;
  // Empty if the volume does not have the LUN yet.
  std::optional<proto::Lun> registration;
};

Result<Target> find_target(const Config& config,
                           const proto::Topology& topology, uint32_t lun_id) {
  for (const BlockServerConfig& server : config.block_servers) {
    if (std::ranges::count(server.luns, LunId{lun_id}, &LunConfig::id) == 0)
      continue;
    Target target{lun_id, &server};
    for (const proto::Lun& lun : topology.luns()) {
      if (lun.lun_id() == lun_id) target.registration = lun;
    }
    return target;
  }
  return make_error(ErrorCode::kInvalidArgument, "{} has no LUN {}",
                    config.path, lun_id);
}

Result<std::vector<Target>> find_targets(MaintenanceClient& client,
                                         const std::vector<uint32_t>& lun_ids) {
  ASSIGN_OR_RETURN(const proto::Topology topology, client.get_topology());
  std::vector<Target> targets;
  for (const uint32_t lun_id : std::set(lun_ids.begin(), lun_ids.end())) {
    ASSIGN_OR_RETURN(Target target,
                     find_target(client.get_config(), topology, lun_id));
    targets.push_back(std::move(target));
  }
  return targets;
}

Result<proto::LunAttachment> attach_lun(MaintenanceClient& client,
                                        const Target& target,
                                        const LunArguments& arguments) {
  proto::InspectLun request;
  request.set_lun_id(target.lun_id);
  request.set_verifies_recent_extents(true);
  request.set_accepts_missing_extents(arguments.accepts_data_loss);
  const BlockServerConfig& server = *target.server;
  proto::LunAttachment attachment;
  RETURN_IF_ERROR(client.repeat_step([&]() -> Result<void> {
    ASSIGN_OR_RETURN(attachment,
                     client.inspect_lun(server.name, server.address,
                                        target.lun_id, /*attach=*/true));
    // The store refuses other storage, with its own message.
    if (attachment.uuid() != target.registration->uuid()) return {};
    RETURN_IF_ERROR(client.inspect_lun(server.name, server.address, request));
    return {};
  }));
  return attachment;
}

Result<void> check_usable(MaintenanceClient& client, const Target& target,
                          bool accepts_standby) {
  ASSIGN_OR_RETURN(
      const proto::LunAttachment attachment,
      client.inspect_lun(target.server->name, target.server->address,
                         target.lun_id, /*attach=*/true));
  // A standby has no problem.
  const bool is_standby = !attachment.is_open() && attachment.problem().empty();
  if (attachment.is_open() || (is_standby && accepts_standby)) return {};
  return make_error(
      attachment.is_refused() ? ErrorCode::kWouldBlock : ErrorCode::kBusy,
      "LUN {} on {} is {}", target.lun_id, target.server->name,
      is_standby ? "a standby" : attachment.problem());
}

// A standby that is down attaches the LUN at its start.
void attach_standbys(MaintenanceClient& client, uint32_t lun_id) {
  for (const BlockServerConfig& server : client.get_config().block_servers) {
    if (std::ranges::count(server.standby_luns, LunId{lun_id},
                           &LunConfig::id) == 0)
      continue;
    const Result<proto::LunAttachment> attachment = client.inspect_lun(
        server.name, server.address, lun_id, /*attach=*/true);
    if (attachment.has_error()) {
      fmt::print(stderr,
                 "arenafs: the standby {} has not attached LUN {}: {}\n",
                 server.name, lun_id, attachment.get_error().message);
    }
  }
}

Result<void> wait_until_served(MaintenanceClient& client,
                               const std::vector<Target>& targets) {
  for (const Target& target : targets) {
    RETURN_IF_ERROR(client.repeat_step([&] {
      return check_usable(client, target, /*accepts_standby=*/false);
    }));
    fmt::print("LUN {} is open on {}\n", target.lun_id, target.server->name);
    attach_standbys(client, target.lun_id);
  }
  RETURN_IF_ERROR(
      client.repeat_request(make_topology_request(), check_current_witnesses));
  return {};
}

Result<void> add_luns(MaintenanceClient& client,
                      const LunArguments& arguments) {
  ASSIGN_OR_RETURN(const std::vector<Target> targets,
                   find_targets(client, arguments.lun_ids));
  for (const Target& target : targets) {
    if (target.registration &&
        target.registration->server_name() != target.server->name) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the volume already has LUN {}, on {}: see `arenafs lun move`",
          target.lun_id, target.registration->server_name());
    }
  }
  return wait_until_served(client, targets);
}

Result<void> check_registered(const std::vector<Target>& targets) {
  for (const Target& target : targets) {
    if (!target.registration) {
      return make_error(ErrorCode::kNotFound,
                        "the volume has no LUN {}: see `arenafs lun add`",
                        target.lun_id);
    }
  }
  return {};
}

Result<void> check_attested(const proto::Lun& lun,
                            const LunArguments& arguments) {
  if (std::ranges::count(arguments.attested_names, lun.server_name()) > 0)
    return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{0} at {1} has not released LUN {2}, and can still write it even if "
      "it is only paused or cut off. "
      "Stop it with SIGTERM, or power its host off and pass --attest-off {0}",
      lun.server_name(), lun.server_address(), lun.lun_id());
}

// Silence proves nothing, but an answer disproves the attestation.
Result<void> check_attestation(MaintenanceClient& client, const Target& target,
                               const LunArguments& arguments,
                               std::set<std::string>& silent_addresses) {
  const proto::Lun& lun = *target.registration;
  const std::string& name = lun.server_name();
  const bool has_same_name = name == target.server->name;
  if (lun.is_released() ||
      (has_same_name && lun.server_address() == target.server->address))
    return {};
  RETURN_IF_ERROR(check_attested(lun, arguments));
  AddressOverrides overrides(client.get_config().block_servers);
  const std::string address =
      has_same_name ? lun.server_address()
                    : overrides.resolve_address(name, lun.server_address());
  if (silent_addresses.contains(address)) return {};
  const Result<proto::LunAttachment> attachment =
      client.inspect_lun(name, address, target.lun_id);
  if (attachment.has_error()) {
    silent_addresses.insert(address);
  } else if (attachment.get_value().is_attached() &&
             attachment.get_value().server_name() == name) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is not off: it answers at {} and has attached LUN {}",
                      name, address, target.lun_id);
  }
  return {};
}

Result<proto::MaintenanceRequest> prepare_move(MaintenanceClient& client,
                                               const Target& target,
                                               const LunArguments& arguments) {
  ASSIGN_OR_RETURN(const proto::LunAttachment attachment,
                   attach_lun(client, target, arguments));
  proto::MaintenanceRequest request;
  proto::MoveLun& move = *request.mutable_move_lun();
  move.set_lun_id(target.lun_id);
  move.set_uuid(attachment.uuid());
  move.set_server_name(target.server->name);
  move.set_server_address(attachment.server_address());

  *move.mutable_host() = attachment.host();
  const proto::Lun& lun = *target.registration;
  if (lun.is_released() || is_same_server(lun, move)) return request;
  // Another host can have taken over the name and the address.
  RETURN_IF_ERROR(check_attested(lun, arguments));
  move.set_attested_incarnation(lun.incarnation());
  return request;
}

// Whether both the LUN's owner and its new server have a fence method.
bool has_fence(const Target& target) {
  return !target.registration->paths().empty() &&
         std::ranges::find(target.server->luns, LunId{target.lun_id},
                           &LunConfig::id)
                 ->fence != FenceMethod::kNone;
}

proto::MaintenanceRequest make_route_request(const Target& target) {
  proto::MaintenanceRequest request;
  request.mutable_change_lun_route()->set_lun_id(target.lun_id);
  return request;
}

// Waits until the store has accepted the new server's path.
Result<proto::MaintenanceRequest> prepare_fenced_move(
    MaintenanceClient& client, const Target& target,
    const LunArguments& arguments) {
  RETURN_IF_ERROR(attach_lun(client, target, arguments));
  RETURN_IF_ERROR(client.repeat_step(
      [&] { return check_usable(client, target, /*accepts_standby=*/true); }));
  proto::MaintenanceRequest request = make_route_request(target);
  request.mutable_change_lun_route()->set_new_preferred_owner(
      target.server->name);
  return request;
}

Result<void> check_writers_fenced(const proto::Topology& topology,
                                  uint32_t lun_id,
                                  const LunArguments& arguments) {
  const auto lun =
      std::ranges::find(topology.luns(), lun_id, &proto::Lun::lun_id);
  for (const proto::UnfencedWriter& writer : lun->unfenced_writers()) {
    if (writer.is_attested_off() && !arguments.reuses_space) continue;
    const std::string& name = writer.path().server_name();
    return make_error(
        ErrorCode::kBusy,
        "LUN {} is served by {}, which has not fenced {} yet: see its log{}",
        lun_id, lun->server_name(), name.empty() ? "the earlier servers" : name,
        writer.is_attested_off()
            ? ""
            : ", or power that host off and pass --attest-off " + name);
  }
  return {};
}

Result<void> fence_earlier_servers(MaintenanceClient& client,
                                   const Target& target,
                                   const LunArguments& arguments) {
  proto::MaintenanceRequest request = make_route_request(target);
  for (const std::string& name : arguments.attested_names) {
    request.mutable_change_lun_route()->set_attested_off(name);
    RETURN_IF_ERROR(client.repeat_request(request));
  }
  if (arguments.reuses_space) {
    request.mutable_change_lun_route()->set_fences_unregistered_writers(true);
    RETURN_IF_ERROR(client.repeat_request(request));
  }
  RETURN_IF_ERROR(client.repeat_request(
      make_topology_request(), [&](const proto::Topology& topology) {
        return check_writers_fenced(topology, target.lun_id, arguments);
      }));
  return {};
}

Result<void> move_luns(MaintenanceClient& client,
                       const LunArguments& arguments) {
  ASSIGN_OR_RETURN(const std::vector<Target> targets,
                   find_targets(client, arguments.lun_ids));
  RETURN_IF_ERROR(check_registered(targets));
  std::set<std::string> silent_addresses;
  for (const Target& target : targets) {
    if (has_fence(target)) continue;
    RETURN_IF_ERROR(
        check_attestation(client, target, arguments, silent_addresses));
  }
  std::vector<proto::MaintenanceRequest> requests;
  for (const Target& target : targets) {
    const auto prepare = has_fence(target) ? prepare_fenced_move : prepare_move;
    ASSIGN_OR_RETURN(proto::MaintenanceRequest request,
                     prepare(client, target, arguments));
    requests.push_back(std::move(request));
  }
  for (const proto::MaintenanceRequest& request : requests)
    RETURN_IF_ERROR(client.repeat_request(request));
  RETURN_IF_ERROR(wait_until_served(client, targets));
  for (const Target& target : targets) {
    RETURN_IF_ERROR(fence_earlier_servers(client, target, arguments));
  }
  if (!arguments.reuses_space &&
      std::ranges::any_of(requests, [](const auto& request) {
        return request.move_lun().attested_incarnation() != 0;
      })) {
    fmt::print(
        "The arenas that were being written get no new data until the old "
        "server has drained. If it cannot resume, give the LUNs a fence "
        "method and repeat this command with --reuse-space\n");
  }
  return {};
}

Result<void> repair_luns(MaintenanceClient& client,
                         const LunArguments& arguments) {
  ASSIGN_OR_RETURN(const std::vector<Target> targets,
                   find_targets(client, arguments.lun_ids));
  RETURN_IF_ERROR(check_registered(targets));
  SystemRuntime runtime;
  for (const Target& target : targets) {
    const LunConfig& lun = *std::ranges::find(
        target.server->luns, LunId{target.lun_id}, &LunConfig::id);
    RETURN_IF_ERROR(
        runtime.run(repair_lun_records(runtime, client.get_config(), lun,
                                       *target.registration, arguments.force)));
    fmt::print("LUN {} at {} has a valid label\n", lun.id, lun.path);
  }
  return {};
}

}  // namespace

void add_lun_commands(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("lun", "List, add, move, remove or repair LUNs");
  const auto arguments = std::make_shared<LunArguments>();
  const auto add_command = [&](const char* name, const char* description,
                               auto* action) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    set_maintenance_action(command,
                           [arguments, action](MaintenanceClient& client) {
                             return action(client, *arguments);
                           });
    command
        .add_option("ID", arguments->lun_ids,
                    "The ids of the LUNs in the configuration")
        ->type_name("")
        ->required();
    return command;
  };
  add_command("add", "Add formatted LUNs to the volume", add_luns);
  CLI::App& move = add_command(
      "move",
      "Serve LUNs from the block server that the configuration now names",
      move_luns);
  move.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                "Serve an outdated copy. Files that it lacks give EIO");
  move.add_flag("--reuse-space", arguments->reuses_space,
                "Fence every earlier server at the storage, and end the "
                "quarantine of their arenas");
  move.add_option("--attest-off", arguments->attested_names,
                  "States that the host of this block server is powered off or "
                  "cut off from the array")
      ->type_name("NAME")
      ->allow_extra_args(false)
      ->check(make_name_validator());
  add_command("repair", "Rewrite the lost labels of LUNs on this machine",
              repair_luns)
      .add_flag("--force", arguments->force,
                "Also if no record identifies the storage");
  add_lun_removal_commands(group);
  require_one_subcommand(group);
}

}  // namespace arenafs
