#include "tests/simulation/maintenance_driver.h"

#include "metadata/members.h"

namespace arenafs {
namespace {

// These replicas are never removed, so a majority of every group keeps its
// state while the fault injector damages one replica.
constexpr uint64_t kPermanentReplicaCount = 3;

}  // namespace

MaintenanceDriver::MaintenanceDriver(Cluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_simulation().get_random().get_next()) {
  cluster_.get_checkers().are_faults_expected = true;
  schedule_operation();
}

void MaintenanceDriver::schedule_operation() {
  cluster_.get_simulation().schedule_after(random_.get_between(0s, 600ms),
                                           [this] {
                                             if (is_stopped_) return;
                                             start_operation();
                                             schedule_operation();
                                           });
}

void MaintenanceDriver::start_operation() {
  const std::vector<Node*> replicas = cluster_.get_nodes(Role::kMetadataServer);
  const std::vector<Node*> block_servers =
      cluster_.get_nodes(Role::kBlockServer);
  const std::vector<Node*> clients = cluster_.get_nodes(Role::kMount);
  const size_t removable_index =
      random_.get_between(kPermanentReplicaCount, replicas.size() - 1);
  proto::MaintenanceRequest request;
  switch (random_.get_below(10)) {
    case 0:
      return cluster_.restart_server(*random_.pick_element(replicas));
    case 1:
      return cluster_.restart_server(*random_.pick_element(block_servers));
    case 2:
      request.set_transfer_leadership(random_.pick_element(replicas)->name);
      return send_request(request);
    case 3:
      request.set_remove_replica(replicas[removable_index]->name);
      return send_request(request);
    case 4:
      request.mutable_retire_member()->set_name(
          random_.pick_element(clients)->name);
      request.mutable_retire_member()->set_force(random_.get_bool(0.3));
      return send_request(request);
    case 5:
    case 6:
      return allow_member(*random_.pick_element(clients));
    default:
      return add_replica(removable_index);
  }
}

void MaintenanceDriver::send_request(const proto::MaintenanceRequest& request) {
  proto::MetadataRequest envelope;
  *envelope.mutable_maintenance() = request;
  cluster_.send_admin_request(std::move(envelope));
}

void MaintenanceDriver::add_replica(size_t index) {
  const MetadataServerConfig& server =
      cluster_.get_config().metadata_servers[index];
  proto::MaintenanceRequest request;
  request.mutable_add_replica()->set_name(server.name);
  request.mutable_add_replica()->set_address(server.address);
  send_request(request);
}

void MaintenanceDriver::allow_member(const Node& node) {
  proto::MaintenanceRequest request;
  request.set_allow_member(node.name);
  send_request(request);
}

// A removed replica does not receive the commands that allow the members.
bool MaintenanceDriver::is_restored() const {
  const metadata::StateMachine& state =
      cluster_.get_checkers().log.get_reference_state();
  return std::ranges::all_of(cluster_.get_nodes(), [&](const Node* node) {
    return node->role == Role::kMetadataServer
               ? node->get_replica_status().applied_index >= restoration_index_
               : !metadata::check_name_not_retired(*state.get_state(),
                                                   node->name)
                      .has_error();
  });
}

bool MaintenanceDriver::restore_cluster() {
  is_stopped_ = true;
  // The requests and restarts in progress end within this time.
  cluster_.get_simulation().advance_clock(5s);
  restoration_index_ =
      cluster_.get_checkers().log.get_reference_state().get_applied_index() + 1;
  return cluster_.poll_until([&] {
    if (is_restored()) return true;
    add_replica(
        random_.get_below(cluster_.get_config().metadata_servers.size()));
    const std::vector<Node*> clients = cluster_.get_nodes(Role::kMount);
    allow_member(*random_.pick_element(clients));
    return false;
  });
}

}  // namespace arenafs
