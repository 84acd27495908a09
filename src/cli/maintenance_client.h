#pragma once

#include <functional>
#include <string>

#include "cli/admin_client.h"
#include "protocol/maintenance.pb.h"

namespace arenafs {

// The calls and waits that the commands of docs/operations.md share.
class MaintenanceClient {
 public:
  // All waits together end after `timeout`.
  MaintenanceClient(AdminClient& client, Duration timeout);

  AdminClient& get_admin_client() { return client_; }
  Duration get_timeout() const { return timeout_; }
  const Config& get_config() const { return client_.get_config(); }
  TimePoint get_time() const { return client_.get_runtime().get_time(); }

  // Repeats `step` until it succeeds, and prints why it waits. kBusy and
  // transport errors are repeated until the timeout. kWouldBlock, which means
  // that a server is unavailable, is repeated for a few seconds. Other errors
  // end the wait.
  Result<void> repeat_step(const std::function<Result<void>()>& step);

  // Sends the idempotent `request` until `check_goal` accepts the reply, as
  // repeat_step() does.
  Result<proto::Topology> repeat_request(
      const proto::MaintenanceRequest& request,
      const std::function<Result<void>(const proto::Topology&)>& check_goal =
          {});
  Result<proto::Topology> get_topology();

  // The following methods make one attempt, and return kWouldBlock if the
  // server does not answer within 3 s.
  Result<proto::ReplicaStatus> probe_replica(
      const std::string& name, const std::string& address,
      const proto::GetReplicaStatus& options = {});
  Result<proto::BlockServerStatus> probe_block_server(
      const std::string& name, const std::string& address);
  Result<proto::LunAttachment> inspect_lun(const std::string& server_name,
                                           const std::string& address,
                                           uint32_t lun_id,
                                           bool attach = false);
  Result<proto::LunAttachment> inspect_lun(const std::string& server_name,
                                           const std::string& address,
                                           const proto::InspectLun& inspection);

 private:
  AdminClient& client_;
  Duration timeout_;
  TimePoint deadline_;
};

// As set_admin_action(). Also adds the flag --timeout.
void set_maintenance_action(
    CLI::App& command, std::function<Result<void>(MaintenanceClient&)> action);

proto::MaintenanceRequest make_topology_request();

// Returns kBusy while the replicas or the witnesses are changing.
Result<void> check_stable_group(const proto::Topology& topology);
// The same, and while the leader plans such a change.
Result<void> check_current_witnesses(const proto::Topology& topology);

}  // namespace arenafs
