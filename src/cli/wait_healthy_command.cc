#include "cli/commands.h"
#include "cli/maintenance_client.h"
#include "config/address_overrides.h"

namespace arenafs {
namespace {

// The leader notices a restart only at its next heartbeat, so each replica is
// asked too.
Result<void> check_replicas(MaintenanceClient& client,
                            const proto::Topology& topology) {
  AddressOverrides overrides(client.get_config().metadata_servers);
  for (const auto& replica : topology.group().replicas()) {
    const std::string& name = replica.name();
    if (name.empty()) continue;
    ASSIGN_OR_RETURN(const proto::ReplicaStatus status,
                     client.probe_replica(name, overrides.resolve_address(
                                                    name, replica.address())));
    std::string problem = status.recovery_reason();
    if (problem.empty() && topology.replica_problems().contains(name))
      problem = topology.replica_problems().at(name);
    if (!problem.empty())
      return make_error(ErrorCode::kBusy, "{}: {}", name, problem);
  }
  return {};
}

Result<void> check_luns(MaintenanceClient& client,
                        const proto::Topology& topology) {
  AddressOverrides overrides(client.get_config().block_servers);
  for (const proto::Lun& lun : topology.luns()) {
    const std::string& name = lun.server_name();
    ASSIGN_OR_RETURN(
        const proto::LunAttachment attachment,
        client.inspect_lun(
            name, overrides.resolve_address(name, lun.server_address()),
            lun.lun_id()));
    if (attachment.is_open()) continue;
    return make_error(
        ErrorCode::kBusy, "LUN {} on {} is {}", lun.lun_id(), name,
        attachment.is_attached() ? attachment.problem() : "not attached");
  }
  return {};
}

Result<void> check_health(MaintenanceClient& client,
                          const proto::Topology& topology) {
  RETURN_IF_ERROR(check_replicas(client, topology));
  RETURN_IF_ERROR(check_luns(client, topology));
  return check_current_witnesses(topology);
}

Result<void> wait_until_healthy(MaintenanceClient& client) {
  ASSIGN_OR_RETURN(
      const proto::Topology topology,
      client.repeat_request(
          make_topology_request(),
          [&](const proto::Topology& current) -> Result<void> {
            Result<void> result = check_health(client, current);
            // The server that is awaited need not have started yet.
            if (result.has_error(ErrorCode::kWouldBlock))
              return Error{ErrorCode::kBusy, result.get_error().message};
            return result;
          }));
  fmt::print("Every replica has caught up with {}, and every LUN is open\n",
             topology.leader());
  return {};
}

}  // namespace

void add_wait_healthy_command(CLI::App& app) {
  set_maintenance_action(
      *app.add_subcommand("wait-healthy",
                          "Wait until it is safe to restart another server"),
      wait_until_healthy);
}

}  // namespace arenafs
