#pragma once

#include <map>
#include <string>

#include "protocol/lun.pb.h"
#include "runtime/scheduler.h"

namespace arenafs::metadata_server {

// Finds the block server whose link delays several mounts while it carries a
// fraction of what another server has carried. See
// journal/slow-server-moves.md.
class SlowLinkDetector {
 public:
  // A server counts as slow for this long. No other one does meanwhile.
  static constexpr Duration kSlowPeriod = 30s;

  void record_load(const std::string& server_name, const proto::LinkLoad& load,
                   TimePoint now);
  // Returns TimePoint::min() if the server has never been slow.
  TimePoint get_slow_expiry(const std::string& server_name) const;

 private:
  struct Server {
    proto::LinkLoad load;
    TimePoint report_time;
    TimePoint slow_expiry = TimePoint::min();
  };

  bool is_slower_than_others(const Server& server, TimePoint now) const;

  // By name.
  std::map<std::string, Server> servers_;
};

}  // namespace arenafs::metadata_server
