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
    const Result<proto::ReplicaStatus> status =
        client.probe_replica(name, overrides.resolve_replica_address(replica));
    if (status.has_error()) {
      problems.push_back(status.get_error().message);
    } else if (!get_replica_problem(status).empty()) {
      problems.push_back(name + ": " + get_replica_problem(status));
    } else if (topology.replica_problems().contains(name)) {
      problems.push_back(name + ": " + topology.replica_problems().at(name));
    }
  }
}

// Returns why the LUN is closed or cannot be written, or an empty string.
std::string get_lun_problem(const proto::BlockServerStatus& status,
                            uint32_t lun_id) {
  for (const auto& health : status.lun_healths()) {
    if (health.lun_id() == lun_id) return health.problem();
  }
  return "not attached";
}

// Adds at most one problem for each block server.
void add_lun_problems(MaintenanceClient& client,
                      const proto::Topology& topology, Problems& problems) {
  AddressOverrides overrides(client.get_config().block_servers);
  std::set<std::string> reported_names;
  std::set<LunId> registered_ids;
  for (const proto::Lun& lun : topology.luns()) {
    const std::string& name = lun.server_name();
    registered_ids.insert(LunId{lun.lun_id()});
    if (reported_names.contains(name)) continue;
    const Result<proto::BlockServerStatus> status = client.probe_block_server(
        name, overrides.resolve_address(name, lun.server_address()));
    if (status.has_error()) {
      problems.push_back(status.get_error().message);
    } else {
      const std::string problem =
          get_lun_problem(status.get_value(), lun.lun_id());
      if (problem.empty()) continue;
      problems.push_back(
          fmt::format("LUN {} on {}: {}", lun.lun_id(), name, problem));
    }
    reported_names.insert(name);
  }
  for (const BlockServerConfig& server : client.get_config().block_servers) {
    for (const LunConfig& lun : server.luns) {
      if (registered_ids.contains(lun.id) ||
          !reported_names.insert(server.name).second)
        continue;
      problems.push_back(fmt::format(
          "LUN {} on {}: not registered in the store", lun.id, server.name));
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
