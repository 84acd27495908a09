#pragma once

#include <functional>
#include <map>

#include "block_server/data/link_meter.h"
#include "block_server/ownership/lun_path.h"
#include "block_server/ownership/standby_admission.h"

namespace arenafs::block {

// Sends the heartbeat of a server's paths to the leader, and passes the routes
// of the replies to them.
class PathFollower {
 public:
  PathFollower(Runtime& runtime, LeaderChannel& leader, LinkMeter& link)
      : runtime_(runtime), leader_(leader), link_(link) {}

  // `path` must outlive the tasks of the runtime.
  void add_path(LunId lun_id, LunPath& path, std::function<bool()> is_usable);

  StandbyAdmission& get_standby_admission() { return standby_admission_; }

 private:
  struct Entry {
    LunPath* path;
    std::function<bool()> is_usable;
  };

  Task<void> run_heartbeats();
  Task<Result<void>> watch_paths(bool is_first);

  Runtime& runtime_;
  LeaderChannel& leader_;
  LinkMeter& link_;
  std::map<LunId, Entry> entries_;
  StandbyAdmission standby_admission_{runtime_, leader_};
};

}  // namespace arenafs::block
