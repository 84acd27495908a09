#include <fmt/format.h>

#include <set>

#include "cli/commands.h"
#include "cli/maintenance_client.h"
#include "config/address_overrides.h"

namespace arenafs {
namespace {

using Problems = std::vector<std::string>;

// The leader notices a restart only at its next heartbeat, so each replica is
// asked too.
void add_replica_problems(MaintenanceClient& client,
                          const proto::Topology& topology, Problems& problems) {
  AddressOverrides overrides(client.get_config().metadata_servers);
  for (const auto& replica : topology.group().replicas()) {
    const std::string& name = replica.name();
    if (name.empty()) continue;
    const Result<proto::ReplicaStatus> status = client.probe_replica(
        name, overrides.resolve_address(name, replica.address()));
    if (status.has_error()) {
      problems.push_back(status.get_error().message);
    } else if (!get_replica_problem(status).empty()) {
      problems.push_back(name + ": " + get_replica_problem(status));
    } else if (topology.replica_problems().contains(name)) {
      problems.push_back(name + ": " + topology.replica_problems().at(name));
    }
  }
}

// Adds at most one problem for each block server.
void add_lun_problems(MaintenanceClient& client,
                      const proto::Topology& topology, Problems& problems) {
  AddressOverrides overrides(client.get_config().block_servers);
  std::set<std::string> reported_names;
  for (const proto::Lun& lun : topology.luns()) {
    const std::string& name = lun.server_name();
    if (reported_names.contains(name)) continue;
    const Result<proto::LunAttachment> result = client.inspect_lun(
        name, overrides.resolve_address(name, lun.server_address()),
        lun.lun_id());
    if (!result.has_error() && result.get_value().is_open()) continue;
    reported_names.insert(name);
    if (result.has_error()) {
      problems.push_back(result.get_error().message);
    } else {
      const proto::LunAttachment& attachment = result.get_value();
      problems.push_back(fmt::format(
          "LUN {} on {} is {}", lun.lun_id(), name,
          attachment.is_attached() ? attachment.problem() : "not attached"));
    }
  }
}

Result<void> check_health(MaintenanceClient& client,
                          const proto::Topology& topology) {
  Problems problems;
  add_replica_problems(client, topology, problems);
  add_lun_problems(client, topology, problems);
  if (problems.empty()) return check_current_witnesses(topology);
  return make_error(ErrorCode::kBusy, "{}", fmt::join(problems, "; "));
}

Result<void> wait_until_healthy(MaintenanceClient& client) {
  ASSIGN_OR_RETURN(const proto::Topology topology,
                   client.repeat_request(make_topology_request(),
                                         [&](const proto::Topology& current) {
                                           return check_health(client, current);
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
