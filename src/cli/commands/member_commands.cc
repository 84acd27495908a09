#include <memory>

#include "cli/commands.h"
#include "cli/maintenance_client.h"

namespace arenafs {
namespace {

struct MemberArguments {
  std::string name;
  bool force = false;
};

Result<void> check_released(const proto::Topology& topology,
                            const std::string& name) {
  for (const auto& member : topology.retired_members()) {
    if (member.name() != name) continue;
    if (member.is_released()) return {};
    return make_error(ErrorCode::kBusy,
                      "{} is retired, but its lease has not ended or a block "
                      "server has not confirmed its fence or retirement",
                      name);
  }
  return make_error(ErrorCode::kFailedPrecondition, "{} has been allowed again",
                    name);
}

Result<void> retire_member(MaintenanceClient& client,
                           const MemberArguments& arguments) {
  proto::MaintenanceRequest request;
  request.mutable_retire_member()->set_name(arguments.name);
  request.mutable_retire_member()->set_force(arguments.force);
  RETURN_IF_ERROR(client.get_topology());
  RETURN_IF_ERROR(client.repeat_request(request));
  RETURN_IF_ERROR(client.repeat_request(
      make_topology_request(), [&](const proto::Topology& topology) {
        return check_released(topology, arguments.name);
      }));
  fmt::print(
      "{} is retired, and its arenas, write leases and locks are released\n",
      arguments.name);
  return {};
}

Result<void> allow_member(MaintenanceClient& client,
                          const MemberArguments& arguments) {
  proto::MaintenanceRequest request;
  request.set_allow_member(arguments.name);
  RETURN_IF_ERROR(client.get_topology());
  RETURN_IF_ERROR(client.repeat_request(request));
  RETURN_IF_ERROR(client.repeat_request(
      make_topology_request(),
      [&](const proto::Topology& topology) -> Result<void> {
        if (topology.are_retired_names_stored()) return {};
        return make_error(ErrorCode::kBusy,
                          "{} is allowed, but no block server has stored that",
                          arguments.name);
      }));
  fmt::print("{} may join\n", arguments.name);
  return {};
}

Result<void> list_retired_members(AdminClient& admin_client, bool is_json) {
  MaintenanceClient client(admin_client, /*timeout=*/{});
  ASSIGN_OR_RETURN(const proto::Topology topology, client.get_topology());
  Json members = Json::array();
  for (const auto& member : topology.retired_members()) {
    members.push_back(
        {{"name", member.name()}, {"is_released", member.is_released()}});
    if (!is_json) fmt::print("{}\n", member.name());
  }
  if (is_json) fmt::print("{}\n", format_json(members));
  return {};
}

}  // namespace

void add_member_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand(
      "member", "Retire a mount or scrubber, or allow it again");
  const auto arguments = std::make_shared<MemberArguments>();
  const auto add_command = [&](const char* name, const char* description,
                               auto* action) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    set_maintenance_action(command,
                           [arguments, action](MaintenanceClient& client) {
                             return action(client, *arguments);
                           });
    return command;
  };
  CLI::App& retire = add_command(
      "retire", "Release all that a member holds, and refuse its key",
      retire_member);
  retire.add_flag("--force", arguments->force,
                  "Fence it if it is running. It loses its uncommitted writes");
  CLI::App& allow =
      add_command("allow", "Let a retired member join again", allow_member);
  for (CLI::App* command : {&retire, &allow}) {
    add_name_option(*command, "NAME", arguments->name, "The member's name")
        ->type_name("");
  }
  set_report_action(
      *group.add_subcommand("list-retired", "List the retired members"),
      list_retired_members);
  require_one_subcommand(group);
}

}  // namespace arenafs
