#include "cli/maintenance_client.h"

#include <memory>
#include <thread>

#include "config/values.h"
#include "net/channel.h"

namespace arenafs {
namespace {

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kReportInterval = 2s;
// Covers an election, after which every follower appears to lag for a moment.
constexpr Duration kUnavailabilityTimeout = 3s;
// Exceeds the pause after which a block server reads its LUNs' owners again.
constexpr Duration kProbeTimeout = 3s;

template <typename Response>
Task<Result<Response>> call_server(
    AdminClient& client, std::string name, std::string address,
    ServiceId service_id, const google::protobuf::MessageLite& request) {
  Runtime& runtime = client.get_runtime();
  Channel channel(runtime, client.get_credentials(), address);
  Result<Reply<Response>> reply = co_await channel.call<Response>(
      service_id, request, runtime.get_time() + kProbeTimeout);
  if (!reply.has_error()) co_return std::move(reply.get_value().message);
  const Error& error = reply.get_error();
  if (is_transport_error(error)) {
    co_return make_error(ErrorCode::kWouldBlock, "{} at {} does not answer: {}",
                         name, address, error.message);
  }
  co_return make_error(ErrorCode::kFailedPrecondition, "{}: {}", name,
                       error.message);
}

}  // namespace

MaintenanceClient::MaintenanceClient(AdminClient& client, Duration timeout)
    : client_(client),
      timeout_(timeout),
      deadline_(client.get_runtime().get_time() + timeout) {}

Result<void> MaintenanceClient::repeat_step(
    const std::function<Result<void>()>& step) {
  const Runtime& runtime = client_.get_runtime();
  TimePoint report_time = runtime.get_time() + kReportInterval;
  TimePoint refusal_time = kNoDeadline;
  std::string reported_message;
  while (true) {
    const TimePoint start_time = runtime.get_time();
    Result<void> result = step();
    if (!result.has_error()) return {};
    const Error& error = result.get_error();
    const TimePoint now = runtime.get_time();
    if (error.code == ErrorCode::kWouldBlock) {
      refusal_time =
          std::min(refusal_time, start_time + kUnavailabilityTimeout);
      if (now >= refusal_time) return result;
    } else if (error.code == ErrorCode::kBusy || is_transport_error(error)) {
      refusal_time = kNoDeadline;
    } else {
      return result;
    }
    if (now >= deadline_) {
      return make_error(ErrorCode::kTimeout,
                        "not complete after timeout={:g} s, repeat the command "
                        "to continue: {}",
                        std::chrono::duration<double>(timeout_).count(),
                        error.message);
    }
    if (now >= report_time && error.message != reported_message &&
        refusal_time == kNoDeadline) {
      fmt::print(stderr, "Waiting: {}\n", error.message);
      reported_message = error.message;
      report_time = now + kReportInterval;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

Result<proto::Topology> MaintenanceClient::repeat_request(
    const proto::MaintenanceRequest& request,
    const std::function<Result<void>(const proto::Topology&)>& check_goal) {
  proto::MetadataRequest envelope;
  *envelope.mutable_maintenance() = request;
  proto::Topology topology;
  RETURN_IF_ERROR(repeat_step([&]() -> Result<void> {
    ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                     client_.call_leader(envelope));
    topology = response.topology();
    return check_goal ? check_goal(topology) : Result<void>();
  }));
  return topology;
}

Result<proto::Topology> MaintenanceClient::get_topology() {
  proto::MetadataRequest request;
  *request.mutable_maintenance() = make_topology_request();
  ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                   client_.call_leader(request));
  return response.topology();
}

Result<proto::ReplicaStatus> MaintenanceClient::probe_replica(
    const std::string& name, const std::string& address,
    const proto::GetReplicaStatus& options) {
  proto::MetadataRequest request;
  *request.mutable_get_replica_status() = options;
  request.mutable_get_replica_status()->set_must_probe_disk(true);
  ASSIGN_OR_RETURN(
      const proto::MetadataResponse response,
      client_.get_runtime().run(call_server<proto::MetadataResponse>(
          client_, name, address, ServiceId::kMetadata, request)));
  if (response.replica_status().name() == name)
    return response.replica_status();
  return make_error(ErrorCode::kFailedPrecondition,
                    "the replica at {} has name={}, expected {}", address,
                    response.replica_status().name(), name);
}

Result<proto::BlockServerStatus> MaintenanceClient::probe_block_server(
    const std::string& name, const std::string& address) {
  proto::BlockRequest request;
  request.mutable_get_status();
  ASSIGN_OR_RETURN(const proto::BlockResponse response,
                   client_.get_runtime().run(call_server<proto::BlockResponse>(
                       client_, name, address, ServiceId::kBlock, request)));
  return response.status();
}

Result<proto::LunAttachment> MaintenanceClient::inspect_lun(
    const std::string& server_name, const std::string& address, uint32_t lun_id,
    bool attach) {
  proto::InspectLun inspection;
  inspection.set_lun_id(lun_id);
  inspection.set_attach(attach);
  return inspect_lun(server_name, address, inspection);
}

Result<proto::LunAttachment> MaintenanceClient::inspect_lun(
    const std::string& server_name, const std::string& address,
    const proto::InspectLun& inspection) {
  proto::BlockRequest request;
  *request.mutable_inspect_lun() = inspection;
  ASSIGN_OR_RETURN(
      const proto::BlockResponse response,
      client_.get_runtime().run(call_server<proto::BlockResponse>(
          client_, server_name, address, ServiceId::kBlock, request)));
  return response.attachment();
}

void set_maintenance_action(
    CLI::App& command, std::function<Result<void>(MaintenanceClient&)> action) {
  const auto timeout = std::make_shared<std::string>("10m");
  set_admin_action(command, [timeout, action = std::move(action)](
                                AdminClient& admin_client) {
    MaintenanceClient client(admin_client,
                             parse_duration(*timeout).get_value());
    return action(client);
  });
  command.add_option("--timeout", *timeout, "The longest wait. Default: 10m")
      ->type_name("DURATION")
      ->check(make_validator([](const std::string& text) -> Result<void> {
        RETURN_IF_ERROR(parse_duration(text));
        return {};
      }));
}

proto::MaintenanceRequest make_topology_request() {
  proto::MaintenanceRequest request;
  request.mutable_get_topology();
  return request;
}

Result<void> check_stable_group(const proto::Topology& topology) {
  if (topology.is_group_stable()) return {};
  return Error{ErrorCode::kBusy,
               "a change of the replicas or witnesses is not committed yet"};
}

Result<void> check_current_witnesses(const proto::Topology& topology) {
  if (topology.are_witnesses_current()) return check_stable_group(topology);
  return Error{ErrorCode::kBusy,
               "the LUNs that store the watermark have yet to change, "
               "which needs half of them: see `arenafs replica list`"};
}

}  // namespace arenafs
