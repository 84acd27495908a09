#pragma once

#include <map>
#include <string>

#include "protocol/lun.pb.h"
#include "runtime/scheduler.h"

namespace arenafs::metadata_server {

// Finds the block servers that reach the store, but that mounts do not reach.
class ReachabilityTracker {
 public:
  void record_heartbeat(const std::string& server_name,
                        const proto::LinkLoad& load, TimePoint now);
  // Ignores a report that a pause or a restart of the server can explain.
  void record_report(const std::string& server_name,
                     const std::string& member_name, TimePoint now);
  // Whether at least a tenth of the mounts that use the array report it.
  bool is_unreachable(const std::string& server_name, TimePoint now) const;

 private:
  struct Server {
    TimePoint heartbeat_time;
    // The start of the uninterrupted series of heartbeats.
    TimePoint responsive_since;
    uint32_t active_mount_count = 0;
    // By member name.
    std::map<std::string, TimePoint> report_times;
  };

  // By name.
  std::map<std::string, Server> servers_;
};

}  // namespace arenafs::metadata_server
