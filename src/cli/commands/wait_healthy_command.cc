#include <fmt/format.h>

#include <map>
#include <optional>
#include <set>

#include "cli/commands.h"
#include "cli/maintenance_client.h"
#include "config/address_overrides.h"

namespace arenafs {
namespace {

using Problems = std::vector<std::string>;
using AppliedIndexes = std::map<std::string, uint64_t>;

// The leader bounds a follower's lag only by an entry count, which can take
// minutes to transfer. A round ends when every replica has applied the highest
// index of the round's start, so its duration bounds the lag in time.
class CatchUpRound {
 public:
  // Fails with kBusy until a round has ended within kMaxDuration. A round
  // that exceeds it is replaced by a new one.
  Result<void> check_progress(const AppliedIndexes& indexes, TimePoint now) {
    uint64_t highest_index = 0;
    for (const auto& [name, index] : indexes)
      highest_index = std::max(highest_index, index);
    if (!deadline_ || now > *deadline_) {
      target_index_ = highest_index;
      deadline_ = now + kMaxDuration;
    }
    for (const auto& [name, index] : indexes) {
      if (index >= target_index_) continue;
      return make_error(ErrorCode::kBusy,
                        "{}: it is catching up: applied_index={} of {}", name,
                        index, highest_index);
    }
    return {};
  }

 private:
  static constexpr Duration kMaxDuration = 10s;

  uint64_t target_index_ = 0;
  std::optional<TimePoint> deadline_;
};

// A replica can also know servers that have left, which own no LUN.
void add_partition_problem(const proto::ReplicaStatus& status,
                           const proto::Topology& topology,
                           Problems& problems) {
  std::vector<std::string> names;
  for (const std::string& name : status.unreachable_block_server_names()) {
    if (std::ranges::count(topology.luns(), name, &proto::Lun::server_name) > 0)
      names.push_back(name);
  }
  if (names.empty()) return;
  problems.push_back(fmt::format("{}: it does not reach {}", status.name(),
                                 fmt::join(names, ", ")));
}

// The leader notices a restart only at its next heartbeat, so each replica is
// asked too.
AppliedIndexes probe_replicas(MaintenanceClient& client,
                              const proto::Topology& topology,
                              bool must_probe_block_servers,
                              Problems& problems) {
  AddressOverrides overrides(client.get_config().metadata_servers);
  proto::GetReplicaStatus options;
  options.set_must_probe_block_servers(must_probe_block_servers);
  AppliedIndexes indexes;
  for (const auto& replica : topology.group().replicas()) {
    const std::string& name = replica.name();
    if (name.empty()) continue;
    const Result<proto::ReplicaStatus> status = client.probe_replica(
        name, overrides.resolve_replica_address(replica), options);
    if (status.has_error()) {
      problems.push_back(status.get_error().message);
    } else if (!get_replica_problem(status).empty()) {
      problems.push_back(name + ": " + get_replica_problem(status));
    } else if (topology.replica_problems().contains(name)) {
      problems.push_back(name + ": " + topology.replica_problems().at(name));
    } else {
      indexes[name] = status.get_value().applied_index();
      add_partition_problem(status.get_value(), topology, problems);
    }
  }
  return indexes;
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
  const auto check_lun = [&](uint32_t lun_id, const std::string& name,
                             const std::string& address) {
    if (reported_names.contains(name)) return;
    const Result<proto::BlockServerStatus> status =
        client.probe_block_server(name, address);
    if (status.has_error()) {
      problems.push_back(status.get_error().message);
    } else {
      const std::string problem = get_lun_problem(status.get_value(), lun_id);
      if (problem.empty()) return;
      problems.push_back(
          fmt::format("LUN {} on {}: {}", lun_id, name, problem));
    }
    reported_names.insert(name);
  };
  std::set<LunId> registered_ids;
  for (const proto::Lun& lun : topology.luns()) {
    registered_ids.insert(LunId{lun.lun_id()});
    check_lun(
        lun.lun_id(), lun.server_name(),
        overrides.resolve_address(lun.server_name(), lun.server_address()));
  }
  // The next restart needs the standbys, which can be preferred servers.
  for (const BlockServerConfig& server : client.get_config().block_servers) {
    for (const auto* luns : {&server.luns, &server.standby_luns}) {
      for (const LunConfig& lun : *luns) {
        if (lun.fence == FenceMethod::kNone || !registered_ids.contains(lun.id))
          continue;
        check_lun(to_integer(lun.id), server.name, server.address);
      }
    }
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
                          const proto::Topology& topology,
                          CatchUpRound& round) {
  Problems problems;
  add_lun_problems(client, topology, problems);
  // No replica reaches a server that is down.
  const AppliedIndexes indexes =
      probe_replicas(client, topology,
                     /*must_probe_block_servers=*/problems.empty(), problems);
  if (!problems.empty())
    return make_error(ErrorCode::kBusy, "{}", fmt::join(problems, "; "));
  RETURN_IF_ERROR(check_current_witnesses(topology));
  return round.check_progress(indexes, client.get_time());
}

Result<void> wait_until_healthy(MaintenanceClient& client) {
  CatchUpRound round;
  ASSIGN_OR_RETURN(const proto::Topology topology,
                   client.repeat_request(make_topology_request(),
                                         [&](const proto::Topology& current) {
                                           return check_health(client, current,
                                                               round);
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
