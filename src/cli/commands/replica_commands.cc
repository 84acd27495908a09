#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>

#include "cli/commands.h"
#include "cli/maintenance_client.h"
#include "cli/text_output.h"
#include "config/values.h"
#include "raft/core/configuration.h"

namespace arenafs {
namespace {

struct ReplicaChange {
  std::vector<std::string> added_names;
  std::vector<std::string> removed_names;
};

// Even counts occur only between the steps of one command.
Result<void> check_resulting_count(const proto::Topology& topology,
                                   const ReplicaChange& change) {
  std::set<std::string> names(change.added_names.begin(),
                              change.added_names.end());
  for (const auto& replica : topology.group().replicas()) {
    if (!replica.name().empty() && !replica.is_learner() &&
        std::ranges::count(change.removed_names, replica.name()) == 0) {
      names.insert(replica.name());
    }
  }
  const Result<void> result = validate_replica_count(names.size());
  if (!result.has_error()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the voting replicas would be [{}]: {}",
                    fmt::join(names, ", "), result.get_error().message);
}

// Returns the entry of the replica `name`, once its process answers.
Result<MetadataServerConfig> find_running_replica(MaintenanceClient& client,
                                                  const std::string& name) {
  const Config& config = client.get_config();
  const auto server = std::ranges::find(config.metadata_servers, name,
                                        &MetadataServerConfig::name);
  if (server == config.metadata_servers.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has no metadata server named {}", config.path, name);
  }
  RETURN_IF_ERROR(client.repeat_step([&]() -> Result<void> {
    RETURN_IF_ERROR(client.probe_replica(name, server->address));
    return {};
  }));
  return *server;
}

Result<void> add_replica(MaintenanceClient& client,
                         const MetadataServerConfig& server) {
  proto::MaintenanceRequest request;
  request.mutable_add_replica()->set_name(server.name);
  request.mutable_add_replica()->set_address(server.address);
  RETURN_IF_ERROR(client.repeat_request(
      request, [&](const proto::Topology& topology) -> Result<void> {
        const auto index = raft::find_member(topology.group(), server.name);
        if (index && raft::is_voter(topology.group(), *index))
          return check_stable_group(topology);
        return make_error(ErrorCode::kBusy, "{} is not a voter yet",
                          server.name);
      }));
  fmt::print("{} is a voting replica\n", server.name);
  return {};
}

Result<void> remove_replica(MaintenanceClient& client,
                            const std::string& name) {
  proto::MaintenanceRequest request;
  request.set_remove_replica(name);
  RETURN_IF_ERROR(client.repeat_request(
      request, [&](const proto::Topology& topology) -> Result<void> {
        if (!raft::find_member(topology.group(), name))
          return check_stable_group(topology);
        return make_error(ErrorCode::kBusy, "{} is still the leader", name);
      }));
  return {};
}

// A replica has one address, so it leaves the group before it joins again.
Result<void> move_replica(MaintenanceClient& client,
                          const proto::Topology& topology,
                          const MetadataServerConfig& server) {
  const auto index = raft::find_member(topology.group(), server.name);
  if (index && topology.group().replicas(*index).address() != server.address) {
    RETURN_IF_ERROR(remove_replica(client, server.name));
  }
  return add_replica(client, server);
}

Result<void> change_replicas(MaintenanceClient& client,
                             const ReplicaChange& change) {
  for (const std::string& name : change.removed_names) {
    if (std::ranges::count(client.get_config().block_servers, name,
                           &BlockServerConfig::name) > 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is a block server: see `arenafs lun move`", name);
    }
  }
  ASSIGN_OR_RETURN(const proto::Topology topology, client.get_topology());
  RETURN_IF_ERROR(check_resulting_count(topology, change));
  if (change.added_names == change.removed_names) {
    const std::string& name = change.added_names.front();
    const auto index = raft::find_member(topology.group(), name);
    ASSIGN_OR_RETURN(const MetadataServerConfig server,
                     find_running_replica(client, name));
    if (index && raft::is_voter(topology.group(), *index) &&
        topology.group().replicas(*index).address() == server.address) {
      fmt::print(
          "{} already has the address {}, so nothing is moved. To replace a "
          "replica under its name and address, start it with an empty "
          "directory\n",
          name, server.address);
    }
    return move_replica(client, topology, server);
  }
  std::vector<MetadataServerConfig> servers;
  for (const std::string& name : change.added_names) {
    ASSIGN_OR_RETURN(MetadataServerConfig server,
                     find_running_replica(client, name));
    servers.push_back(std::move(server));
  }
  for (const MetadataServerConfig& server : servers)
    RETURN_IF_ERROR(add_replica(client, server));
  // Removing the unavailable replicas first keeps a majority at each step.
  std::vector<std::string> removed_names = change.removed_names;
  std::stable_partition(removed_names.begin(), removed_names.end(),
                        [&](const std::string& name) {
                          return topology.replica_problems().contains(name);
                        });
  for (const std::string& name : removed_names) {
    RETURN_IF_ERROR(remove_replica(client, name));
    if (raft::find_member(topology.group(), name)) {
      fmt::print("{} is removed: stop it, and delete its directory\n", name);
    } else {
      fmt::print("{} was not a replica, so nothing was removed\n", name);
    }
  }
  return {};
}

Result<void> list_replicas(AdminClient& admin_client, bool is_json) {
  MaintenanceClient client(admin_client, /*timeout=*/{});
  ASSIGN_OR_RETURN(const proto::Topology topology, client.get_topology());
  Json replicas = Json::array();
  for (const auto& replica : topology.group().replicas()) {
    if (replica.name().empty()) continue;
    const auto problem = topology.replica_problems().find(replica.name());
    const char* role = replica.is_learner() ? "learner" : "follower";
    replicas.push_back(
        {{"name", replica.name()},
         {"address", replica.address()},
         {"role", replica.name() == topology.leader() ? "leader" : role},
         {"problem", problem == topology.replica_problems().end()
                         ? ""
                         : problem->second}});
  }
  Json witnesses = Json::array();
  for (const auto& witness : topology.group().witnesses()) {
    for (const proto::Lun& lun : topology.luns()) {
      if (lun.uuid() != witness.uuid()) continue;
      witnesses.push_back({{"lun_id", lun.lun_id()},
                           {"name", lun.server_name()},
                           {"address", lun.server_address()}});
    }
  }
  if (is_json) {
    fmt::print("{}\n",
               format_json({{"replicas", replicas},
                            {"witnesses", witnesses},
                            {"are_witnesses_current",
                             !check_current_witnesses(topology).has_error()}}));
    return {};
  }
  fmt::print("{}\nLUNs that store the watermark:\n{}",
             format_table(replicas, {"name", "address", "role", "problem"}),
             format_table(witnesses, {"lun_id", "name", "address"}));
  return {};
}

Result<void> attest_lost_witnesses(MaintenanceClient& client) {
  for (const MetadataServerConfig& server :
       client.get_config().metadata_servers) {
    RETURN_IF_ERROR(find_running_replica(client, server.name));
  }
  proto::GetReplicaStatus options;
  options.set_attests_lost_witnesses(true);
  for (const MetadataServerConfig& server :
       client.get_config().metadata_servers) {
    RETURN_IF_ERROR(client.probe_replica(server.name, server.address, options));
  }
  RETURN_IF_ERROR(
      client.repeat_request(make_topology_request(), check_current_witnesses));
  fmt::print(
      "The store has a leader. `arenafs replica list` shows its witnesses\n");
  return {};
}

// Repeating an untargeted transfer after a lost reply could start a second one,
// so the command chooses the target.
Result<std::string> choose_successor(const proto::Topology& topology) {
  for (const auto& replica : topology.group().replicas()) {
    if (!replica.name().empty() && !replica.is_learner() &&
        replica.name() != topology.leader() &&
        !topology.replica_problems().contains(replica.name())) {
      return replica.name();
    }
  }
  return make_error(ErrorCode::kWouldBlock, "no follower can take over from {}",
                    topology.leader());
}

Result<void> transfer_leadership(MaintenanceClient& client, std::string name) {
  if (name.empty()) {
    RETURN_IF_ERROR(client.repeat_request(
        make_topology_request(),
        [&](const proto::Topology& topology) -> Result<void> {
          ASSIGN_OR_RETURN(name, choose_successor(topology));
          return {};
        }));
  }
  proto::MaintenanceRequest request;
  request.set_transfer_leadership(name);
  RETURN_IF_ERROR(client.repeat_request(
      request, [&](const proto::Topology& topology) -> Result<void> {
        if (topology.leader() == name) return {};
        return make_error(ErrorCode::kBusy, "{} is still the leader",
                          topology.leader());
      }));
  fmt::print("{} is the leader\n", name);
  return {};
}

void add_names_option(CLI::App& command, const std::string& flag,
                      std::vector<std::string>& names, int max_count,
                      const std::string& description) {
  command.add_option(flag, names, description)
      ->type_name("")
      ->check(make_name_validator())
      ->expected(1, max_count)
      ->allow_extra_args(max_count > 1)
      ->required();
}

void add_change_commands(CLI::App& group) {
  const auto change = std::make_shared<ReplicaChange>();
  const auto add_command = [&](const char* name,
                               const char* description) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    set_maintenance_action(command, [change](MaintenanceClient& client) {
      return change_replicas(client, *change);
    });
    return command;
  };
  add_names_option(
      add_command("add", "Fill running replicas and let them vote"), "NAME",
      change->added_names, raft::kMaxMemberCount,
      "Their names in the configuration");
  add_names_option(add_command("remove", "Remove replicas, running or not"),
                   "NAME", change->removed_names, raft::kMaxMemberCount,
                   "Their names");
  CLI::App& replace =
      add_command("replace", "Add one replica, then remove another");
  add_names_option(replace, "OLD", change->removed_names, 1,
                   "The replica to remove");
  add_names_option(replace, "NEW", change->added_names, 1,
                   "A running replica in the configuration");
}

}  // namespace

void add_replica_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand(
      "replica", "Change or list the replicas of the metadata store");
  add_change_commands(group);
  set_report_action(*group.add_subcommand(
                        "list", "List the replicas that the store's log names"),
                    list_replicas);
  set_maintenance_action(
      *group.add_subcommand("attest-lost-witnesses",
                            "State that the LUNs that store the watermark and "
                            "do not answer are destroyed"),
      attest_lost_witnesses);
  require_one_subcommand(group);

  const auto name = std::make_shared<std::string>();
  CLI::App& transfer = *app.add_subcommand("transfer-leadership",
                                           "Make another replica the leader");
  set_maintenance_action(transfer, [name](MaintenanceClient& client) {
    return transfer_leadership(client, *name);
  });
  add_name_option(transfer, "NAME", *name,
                  "Default: any follower that has caught up")
      ->type_name("")
      ->required(false);
}

}  // namespace arenafs
