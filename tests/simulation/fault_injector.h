#pragma once

#include <map>
#include <set>

#include "tests/simulation/cluster.h"

namespace arenafs {

struct FaultOptions {
  // The probability with which each kind of fault is enabled for the run.
  double kind_probability = 0.4;
  Duration mean_interval = 2s;
  Duration max_duration = 10s;
};

// Injects random, overlapping faults and ends each after a random time.
class FaultInjector {
 public:
  // Must outlive the cluster's events' execution.
  FaultInjector(Cluster& cluster, FaultOptions options);

  // A fault that is due waits for a call, a write to a LUN or a command, so
  // that it hits work in progress.
  void observe_call(Node& client) { observe_trigger(Trigger::kCall, client); }
  // Ends every fault, and restarts every node that is down.
  void stop();

 private:
  using Repair = std::function<void()>;
  struct FaultKind {
    const char* name;
    Repair (FaultInjector::*inject)(Node& target);
  };
  static const std::vector<FaultKind> kKinds;
  // Enabled in every run with shared LUNs.
  static const std::vector<FaultKind> kFailoverKinds;

  enum class Trigger { kCall, kLunWrite, kMutation, kControlCommand, kNone };

  void schedule_fault();
  void observe_trigger(Trigger trigger, Node& node);
  void inject_fault(Node* active_node);
  Node& pick_target(Node* active_node);
  Node& pick_damaged_replica(Node& target);
  Node& pick_node(std::optional<Role> role);
  void end_fault(uint64_t fault_id);
  Repair block_links(const std::vector<Node*>& sources,
                     const std::vector<Node*>& targets, bool is_two_way);
  template <typename T>
  static Repair override_value(T& option, T value);

  Repair crash_process(Node& target);
  Repair lose_power(Node& target);
  Repair lose_all_power(Node& target);
  Repair pause_process(Node& target);
  Repair pause_randomly(Node& target);
  Repair isolate_machine(Node& target);
  Repair isolate_array(Node& target);
  Repair isolate_mounts(Node& target);
  Repair block_link(Node& target);
  Repair block_role(Node& target);
  Repair stall_connections(Node& target);
  Repair reset_connections(Node& target);
  Repair delay_segments(Node& target);
  Repair reset_randomly(Node& target);
  Repair corrupt_segments(Node& target);
  Repair stall_disk(Node& target);
  Repair delay_disk(Node& target);
  Repair fail_disk_calls(Node& target);
  Repair wipe_replica(Node& target);
  Repair roll_back_replica(Node& target);
  Repair corrupt_replica(Node& target);
  Repair corrupt_extent(Node& target);
  Repair fail_block_server(Node& target);
  Repair fail_path(Node& target);
  Repair drop_registration(Node& target);
  Repair fence_client(Node& target);
  Repair fence_behind_partition(Node& target);

  Cluster& cluster_;
  Simulation& simulation_;
  FaultOptions options_;
  Random random_;
  std::vector<const FaultKind*> enabled_kinds_;
  // The only replica that may have lost synced data, so that a copy of each
  // entry always remains. It is whole again once it has applied this index.
  Node* damaged_replica_ = nullptr;
  uint64_t damage_index_ = 0;
  int failing_disk_count_ = 0;
  std::map<std::string, SimulatedDisk::Image> old_images_;
  Node* last_calling_client_ = nullptr;
  Trigger awaited_trigger_ = Trigger::kNone;
  bool is_stopped_ = false;
  uint64_t fault_count_ = 0;
  std::map<uint64_t, Repair> repairs_;
};

}  // namespace arenafs
