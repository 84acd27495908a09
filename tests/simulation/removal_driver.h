#pragma once

#include <memory>
#include <vector>

#include "tests/simulation/cluster.h"

namespace arenafs {

// Starts, cancels and finishes removals of LUNs at random, like several
// concurrent `arenafs lun remove` commands. The mounts move the extents, so
// their faults interrupt the moves. It also sends the commands of backups.
class RemovalDriver {
 public:
  // Must outlive the cluster's events' execution.
  explicit RemovalDriver(Cluster& cluster);

  // Ends the requests, cancels the unfinished removals, and returns the
  // withheld arenas with a backup. Returns false on a timeout.
  [[nodiscard]] bool finish_run();

 private:
  void schedule_operation();
  void start_operation();
  void send_step(proto::RemoveLuns::Step step, LunId lun_id);
  void send_backup_step(bool is_complete);
  std::vector<LunId> list_luns(bool is_draining) const;
  Task<Result<void>> move_extents(Client& client, LunId lun_id);

  Cluster& cluster_;
  Random random_;
  bool is_stopped_ = false;
  // Each move in progress has a reference, until it ends or its process does.
  const std::shared_ptr<bool> move_marker_ = std::make_shared<bool>();
};

}  // namespace arenafs
