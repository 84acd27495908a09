#pragma once

#include <deque>

#include "block_server/block_server.h"
#include "client/client.h"
#include "metadata_server/metadata_server.h"
#include "simulation/simulation.h"
#include "tests/simulation/checkers.h"
#include "tests/simulation/simulated_fences.h"

namespace arenafs {

class RecordedClient;

struct ClusterOptions {
  SimulationOptions simulation;
  uint64_t replica_count = 3;
  uint64_t block_server_count = 2;
  uint64_t luns_per_block_server = 1;
  uint64_t client_count = 3;
  uint64_t scrubber_count = 0;
  uint64_t arena_size = kMiB;
  uint64_t arenas_per_lun = 8;
  bool direct_io = false;
  // With a method, every block server reaches every LUN.
  FenceMethod fence = FenceMethod::kNone;
  // The checkers require that only a RecordedClient writes.
  bool has_checkers = true;
  TimerConfig timers;
  MountConfig mount;
  // Without a trash, freed space is reused at once, which exposes stale writes.
  MetadataServerOptions metadata_server{.initial_trash_seconds = 0};
};

// One machine, which runs at most one process.
struct Node {
  bool is_running() const { return process != nullptr && process->is_alive(); }
  // The default status unless the replica is running and has started.
  raft::ReplicaStatus get_replica_status() const {
    return is_running() && has_started ? replica->get_replica_status()
                                       : raft::ReplicaStatus();
  }

  std::string name;
  Role role;
  // These belong to the latest process. The roles end with it.
  SimulatedProcess* process = nullptr;
  MetadataServer* replica = nullptr;
  BlockServer* block_server = nullptr;
  bool has_started = false;
  RecordedClient* client = nullptr;
};

// The production code of every role in one simulation, observed by the
// checkers. The constructor formats the volume and starts every node.
class Cluster {
 public:
  explicit Cluster(ClusterOptions options);

  Simulation& get_simulation() { return simulation_; }
  Checkers& get_checkers() { return checkers_; }
  SimulatedFences& get_fences() { return fences_; }
  const Config& get_config() const { return config_; }
  std::vector<Node*> get_nodes(std::optional<Role> role = std::nullopt);
  // Returns the running replica that leads in the highest term, or null.
  Node* find_leader();
  SimulatedFile* find_lun_file(LunId lun_id);
  Credentials get_credentials(Role role, const std::string& name) const;

  // Does nothing if the node is running. Like a service manager, it starts a
  // server again if start() fails.
  void start_node(Node& node);
  // Called for each client that start_node() creates from now on.
  void set_client_callback(std::function<void(Node&)> callback) {
    on_client_started_ = std::move(callback);
  }
  // Called when a block server writes to a LUN, and when a replica is the first
  // to apply a command. It must not crash a process synchronously.
  void set_activity_callback(
      std::function<void(Node&, const proto::Command*)> callback) {
    on_activity_ = std::move(callback);
  }
  // Acts as `arenafs fence`, without waiting for the result.
  void request_fence(const std::string& member_name);
  // Acts as `arenafs scrub`, without waiting for the result.
  void control_scrub(const proto::ControlScrub& control);

  // Sends `request` to the leader, if there is one, and ignores the reply.
  void send_admin_request(proto::MetadataRequest request);
  // Acts as `arenafs lun move --accept-data-loss` for the LUNs of the block
  // server `node`, without waiting for the result.
  void accept_data_loss(const Node& node);
  // Acts as SIGTERM to a server that has started, and then starts it again.
  void restart_server(Node& node);

  // Also returns false as soon as a checker has reported a violation.
  [[nodiscard]] bool wait_until(absl::FunctionRef<bool()> predicate,
                                Duration timeout);
  // Waits until every running client holds a membership lease.
  [[nodiscard]] bool wait_until_clients_live(Duration timeout);
  // Evaluates `predicate` only every 50 ms, for at most kProgressTimeout.
  [[nodiscard]] bool poll_until(absl::FunctionRef<bool()> predicate);
  // Runs `task` on the node's process. Reports a violation if it takes longer
  // than kProgressTimeout.
  template <typename T>
  Result<T> run_task(Node& node, Task<Result<T>> task) {
    const auto slot = simulation_.start_task(*node.process, std::move(task));
    if (wait_until([&] { return slot->has_value(); }, kProgressTimeout)) {
      return std::move(**slot);
    }
    checkers_.violations.report("progress: a call on {} is blocked", node.name);
    return make_error(ErrorCode::kTimeout, "the call is blocked");
  }

  static constexpr Duration kProgressTimeout = 180s;

 private:
  Node& get_node(const std::string& name);
  void create_config();
  void add_standbys();
  void format_volume();
  void observe_luns(const BlockServerConfig& server);
  void supervise_start(Node& node, Task<Result<void>> start);

  ClusterOptions options_;
  Config config_;
  Key cluster_key_{};
  Checkers checkers_;
  std::deque<Node> nodes_;
  std::function<void(Node&)> on_client_started_;
  std::function<void(Node&, const proto::Command*)> on_activity_;
  SimulatedFences fences_;
  // Last, because its processes refer to the other members.
  Simulation simulation_;
};

}  // namespace arenafs
