#pragma once

#include "tests/simulation/cluster.h"

namespace arenafs {

// Acts as an administrator who issues the requests of docs/operations.md at
// random and waits for none of them. It shrinks a group of five replicas to no
// fewer than three.
class MaintenanceDriver {
 public:
  // Must outlive the cluster's events' execution.
  explicit MaintenanceDriver(Cluster& cluster);

  // Ends the requests, adds every replica again and allows every member.
  // Returns false on a timeout.
  [[nodiscard]] bool restore_cluster();

 private:
  void schedule_operation();
  void start_operation();
  void send_request(const proto::MaintenanceRequest& request);
  void add_replica(size_t index);
  void allow_member(const Node& node);
  bool is_restored() const;

  Cluster& cluster_;
  Random random_;
  bool is_stopped_ = false;
  // Of a command that follows the last removal.
  uint64_t restoration_index_ = 0;
};

}  // namespace arenafs
