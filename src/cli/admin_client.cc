#include "cli/admin_client.h"

#include <algorithm>

#include "cli/key_file.h"
#include "net/channel.h"

namespace arenafs {
namespace {

// Covers an election followed by a request that the leader holds.
constexpr Duration kLeaderTimeout = 4s;
constexpr Duration kProbeTimeout = 1s;

Task<Result<proto::MetadataResponse>> send_to_leader(
    Runtime& runtime, const Credentials& credentials, const Config& config,
    const proto::MetadataRequest& request) {
  LeaderChannel channel(runtime, credentials, config.metadata_servers);
  co_return co_await channel.call(request, runtime.get_time() + kLeaderTimeout);
}

Task<Result<proto::ReplicaStatus>> probe_replica(Runtime& runtime,
                                                 const Credentials& credentials,
                                                 std::string address) {
  Channel channel(runtime, credentials, std::move(address));
  proto::MetadataRequest request;
  request.mutable_get_replica_status();
  CO_ASSIGN_OR_RETURN(
      const auto reply,
      co_await channel.call<proto::MetadataResponse>(
          ServiceId::kMetadata, request, runtime.get_time() + kProbeTimeout));
  co_return reply.message.replica_status();
}

Task<Result<proto::BlockServerStatus>> probe_block_server(
    Runtime& runtime, const Credentials& credentials, std::string address) {
  Channel channel(runtime, credentials, std::move(address));
  proto::BlockRequest request;
  request.mutable_get_status();
  CO_ASSIGN_OR_RETURN(
      const auto reply,
      co_await channel.call<proto::BlockResponse>(
          ServiceId::kBlock, request, runtime.get_time() + kProbeTimeout));
  co_return reply.message.status();
}

template <typename Server>
Server& find_or_add_server(std::vector<Server>& servers,
                           const std::string& name,
                           const std::string& address) {
  const auto server = std::ranges::find(servers, name, &Server::name);
  if (server != servers.end()) return *server;
  return servers.emplace_back(Server{.name = name, .address = address});
}

}  // namespace

AdminClient::AdminClient(const Config& config, const Key& cluster_key)
    : config_(config),
      known_servers_(config),
      credentials_(
          derive_credentials(cluster_key, config.volume_id,
                             {Role::kAdministrator, "administrator"})) {}

Result<proto::MetadataResponse> AdminClient::call_leader(
    const proto::MetadataRequest& request) {
  Result<proto::MetadataResponse> response = runtime_.run(
      send_to_leader(runtime_, credentials_, known_servers_, request));
  if (!response.has_error() || !is_transport_error(response.get_error())) {
    return response;
  }
  const ServerStatuses statuses = probe_servers();
  // The configuration can list only replicas that have yet to join.
  const size_t known_count = known_servers_.metadata_servers.size();
  for (const auto& status : statuses.block_servers) {
    if (status.has_error()) continue;
    for (const auto& [name, address] : status.get_value().replica_addresses()) {
      find_or_add_server(known_servers_.metadata_servers, name, address);
    }
  }
  if (known_servers_.metadata_servers.size() > known_count)
    return call_leader(request);
  Error error =
      make_error(ErrorCode::kUnavailable,
                 "no leader of the metadata store answered within {} s",
                 kLeaderTimeout / 1s);
  for (size_t index = 0; index < statuses.replicas.size(); ++index) {
    const std::string problem = get_replica_problem(statuses.replicas[index]);
    error.message += fmt::format("\n  {}: {}{}{}",
                                 known_servers_.metadata_servers[index].name,
                                 get_replica_state(statuses.replicas[index]),
                                 problem.empty() ? "" : ": ", problem);
  }
  return error;
}

Result<void> AdminClient::update_known_servers() {
  proto::MetadataRequest request;
  request.mutable_maintenance()->mutable_get_topology();
  ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                   call_leader(request));
  known_servers_ = config_;
  for (const auto& replica : response.topology().group().replicas()) {
    if (replica.name().empty()) continue;
    find_or_add_server(known_servers_.metadata_servers, replica.name(),
                       replica.address());
  }
  for (const proto::Lun& lun : response.topology().luns()) {
    std::vector<LunConfig>& luns =
        find_or_add_server(known_servers_.block_servers, lun.server_name(),
                           lun.server_address())
            .luns;
    const LunId lun_id{lun.lun_id()};
    if (std::ranges::count(luns, lun_id, &LunConfig::id) == 0)
      luns.push_back({.id = lun_id});
  }
  return {};
}

ServerStatuses AdminClient::probe_servers() {
  return runtime_.run(collect_statuses());
}

Task<ServerStatuses> AdminClient::collect_statuses() {
  std::vector<Task<Result<proto::ReplicaStatus>>> replica_probes;
  for (const MetadataServerConfig& server : known_servers_.metadata_servers) {
    replica_probes.push_back(
        probe_replica(runtime_, credentials_, server.address));
  }
  std::vector<Task<Result<proto::BlockServerStatus>>> block_server_probes;
  for (const BlockServerConfig& server : known_servers_.block_servers) {
    block_server_probes.push_back(
        probe_block_server(runtime_, credentials_, server.address));
  }
  ServerStatuses statuses;
  statuses.replicas = co_await collect_all(runtime_, std::move(replica_probes));
  statuses.block_servers =
      co_await collect_all(runtime_, std::move(block_server_probes));
  co_return statuses;
}

void set_admin_action(CLI::App& command,
                      std::function<Result<void>(AdminClient&)> action) {
  set_config_action(
      command,
      [action = std::move(action)](const Config& config) -> Result<void> {
        ASSIGN_OR_RETURN(const Key cluster_key, load_cluster_key(config));
        AdminClient client(config, cluster_key);
        return action(client);
      });
}

void set_report_action(
    CLI::App& command,
    std::function<Result<void>(AdminClient&, bool is_json)> action) {
  const auto is_json = std::make_shared<bool>();
  set_admin_action(command,
                   [is_json, action = std::move(action)](AdminClient& client) {
                     return action(client, *is_json);
                   });
  command.add_flag("--json", *is_json, "Print JSON");
}

std::string get_replica_state(const Result<proto::ReplicaStatus>& status) {
  if (status.has_error()) return "unreachable";
  if (!status.get_value().recovery_reason().empty()) return "recovering";
  return status.get_value().is_leader() ? "leader" : "follower";
}

std::string get_replica_problem(const Result<proto::ReplicaStatus>& status) {
  if (status.has_error()) return status.get_error().message;
  const std::string& reason = status.get_value().recovery_reason();
  return reason.empty() ? status.get_value().log_problem() : reason;
}

}  // namespace arenafs
