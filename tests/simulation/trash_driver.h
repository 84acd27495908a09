#pragma once

#include "tests/simulation/cluster.h"

namespace arenafs {

// Restores random files of the trash under the names that the workload uses.
// The model then expects their earlier contents from every client.
class TrashDriver {
 public:
  // Must outlive the execution of the cluster's events.
  explicit TrashDriver(Cluster& cluster);

  void stop() { is_stopped_ = true; }

 private:
  void schedule_restore();
  void request_restore();

  Cluster& cluster_;
  Random random_;
  bool is_stopped_ = false;
};

}  // namespace arenafs
