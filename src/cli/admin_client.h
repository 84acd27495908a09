#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "net/leader_channel.h"
#include "protocol/block.pb.h"
#include "system/system_runtime.h"

namespace arenafs {

// The status of every known server, or why it did not answer, in the order of
// AdminClient::get_known_servers().
struct ServerStatuses {
  std::vector<Result<proto::ReplicaStatus>> replicas;
  std::vector<Result<proto::BlockServerStatus>> block_servers;
};

// Blocking calls to the cluster with an administrator's credentials. Each ends
// within a few seconds.
class AdminClient {
 public:
  // `config` must outlive the client.
  AdminClient(const Config& config, const Key& cluster_key);

  // Sends the idempotent `request` to the leader. If none answers, the error
  // describes the state of each replica.
  Result<proto::MetadataResponse> call_leader(
      const proto::MetadataRequest& request);

  // Adds the leader's servers and LUNs that the configuration does not list.
  Result<void> update_known_servers();
  // The configuration, with the additions of the last update_known_servers().
  const Config& get_known_servers() const { return known_servers_; }
  ServerStatuses probe_servers();

  const Config& get_config() const { return config_; }
  const Credentials& get_credentials() const { return credentials_; }
  SystemRuntime& get_runtime() { return runtime_; }

 private:
  Task<ServerStatuses> collect_statuses();

  const Config& config_;
  Config known_servers_;
  Credentials credentials_;
  SystemRuntime runtime_;
};

// As set_config_action(). Also loads the cluster key and creates a client.
void set_admin_action(CLI::App& command,
                      std::function<Result<void>(AdminClient&)> action);

// As set_admin_action(). Also adds the flag --json, which `action` receives.
void set_report_action(
    CLI::App& command,
    std::function<Result<void>(AdminClient&, bool is_json)> action);

// Returns "leader", "follower", "recovering" or "unreachable".
std::string get_replica_state(const Result<proto::ReplicaStatus>& status);

// Returns why a replica is unreachable, recovering or stalled, or an empty
// string.
std::string get_replica_problem(const Result<proto::ReplicaStatus>& status);

}  // namespace arenafs
