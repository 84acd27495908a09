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

  // Returns the fields of a heartbeat that describe the storage.
  using HealthReader = std::function<proto::WatchPaths::Path()>;

  // `path` must outlive the tasks of the runtime.
  void add_path(LunId lun_id, LunPath& path, HealthReader read_health);
  // Returns the time since the leader last answered a heartbeat.
  Duration get_route_age() const { return runtime_.get_time() - reply_time_; }

  StandbyAdmission& get_standby_admission() { return standby_admission_; }

 private:
  struct Entry {
    LunPath* path;
    HealthReader read_health;
  };

  Task<void> run_heartbeats();
  Task<Result<void>> watch_paths(bool is_first);

  Runtime& runtime_;
  LeaderChannel& leader_;
  LinkMeter& link_;
  std::map<LunId, Entry> entries_;
  TimePoint reply_time_ = runtime_.get_time();
  StandbyAdmission standby_admission_{runtime_, leader_};
};

}  // namespace arenafs::block
