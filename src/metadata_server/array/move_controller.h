#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "metadata_server/array/reachability_tracker.h"
#include "metadata_server/array/slow_link_detector.h"
#include "metadata_server/leader_health.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata_server {

// Decides from the heartbeats of block servers and the reports of mounts which
// path owns each LUN, and when an earlier owner is fenced. A wrong decision
// costs only time.
class MoveController {
 public:
  static constexpr Duration kMoveTimeout = 2s;
  // A paused server gets this long to drain before its process or host is
  // ended, unless a member waits for its fence.
  static constexpr Duration kDrainTimeout = 30s;
  // The least that a responsive server without storage gets even then. It
  // outlasts the usual interruption of a path.
  static constexpr Duration kUrgentDrainTimeout = 10s;
  // An unresponsive standby is forgotten after this long.
  static constexpr Duration kStandbyTimeout = 60s;

  // `health` must outlive the controller.
  MoveController(const LeaderHealth& health, Duration failback_delay,
                 TimePoint now)
      : health_(health), failback_delay_(failback_delay), start_time_(now) {}

  // Unless `lun` has the path with that identity, this only delays the
  // destructive fence of a writer that a backup has restored.
  void record_heartbeat(const proto::Lun& lun, const std::string& server_name,
                        const proto::WatchPaths::Path& path, TimePoint now);
  void record_link_load(const std::string& server_name,
                        const proto::LinkLoad& load, TimePoint now) {
    links_.record_load(server_name, load, now);
    reachability_.record_heartbeat(server_name, load, now);
  }
  void record_unreachable_server(const std::string& server_name,
                                 const std::string& member_name,
                                 TimePoint now) {
    reachability_.record_report(server_name, member_name, now);
  }
  // Whether the server's link has been slow too recently for a failback.
  bool is_failback_delayed(const std::string& server_name,
                           TimePoint now) const {
    return now < links_.get_slow_expiry(server_name) + failback_delay_;
  }
  // Collects LunFence::list_ended_boots() of all servers.
  void record_ended_boots(const proto::WatchPaths& heartbeat) {
    ended_boots_.insert(heartbeat.ended_boots().begin(),
                        heartbeat.ended_boots().end());
  }
  const std::set<uint64_t>& get_ended_boots() const { return ended_boots_; }
  // A committed RegisterLun counts as a heartbeat.
  void record_registration(const proto::Lun& registration, TimePoint now);
  // Refuses a second process with the name of a responsive one. Otherwise each
  // would replace the other's path for ever.
  Result<void> check_name_unused(const proto::Lun& lun,
                                 const proto::RegisterLun& request,
                                 TimePoint now) const;

  // Returns at most one change for each LUN.
  std::vector<proto::ChangeLunRoute> plan_changes(
      const std::vector<proto::Lun>& luns, TimePoint now) const;

  // Returns LunRoute.incarnation_to_fence for `server_name`. Only one server
  // gets one at a time, because overlapping aborts can hang a SCSI target.
  // `luns` are all those of the volume.
  uint64_t select_writer_to_fence(const proto::Lun& lun,
                                  const std::vector<proto::Lun>& luns,
                                  const std::string& server_name,
                                  bool is_urgent, TimePoint now) const;

 private:
  struct PathTimes {
    std::string identity;
    TimePoint heartbeat_time;
    // When the path is last known to have reached the storage.
    TimePoint usable_time;
    // Since when it has done so without an interruption.
    std::optional<TimePoint> usable_since;
    // When the mounts last did not reach the server.
    TimePoint unreachable_time = TimePoint::min();
    // The last `storage_idle_ms`, and a decaying maximum of the recent ones.
    Duration idle_duration{};
    Duration peak_idle_duration{};
    bool has_slow_storage = false;
  };
  using LunCounts = std::map<std::string, int>;

  PathTimes get_times(const proto::Lun& lun, const proto::LunPath& path) const;
  bool is_usable(const proto::Lun& lun, const proto::LunPath& path,
                 TimePoint now) const;
  bool is_usable_for(const proto::Lun& lun, const proto::LunPath& path,
                     Duration duration, TimePoint now) const;
  bool has_owner_failed(const proto::Lun& lun, const proto::LunPath& owner,
                        const proto::LunPath& standby, TimePoint now) const;
  // Whether a destructive fence may end `writer`, although it answers.
  bool can_end_responsive_writer(const proto::Lun& lun,
                                 const std::vector<proto::Lun>& luns,
                                 const proto::LunPath& writer, bool is_urgent,
                                 TimePoint now) const;
  bool is_registration_pending(const proto::Lun& lun,
                               const proto::LunPath& writer,
                               TimePoint now) const;
  bool has_elapsed(TimePoint start_time, Duration duration,
                   TimePoint now) const;
  bool are_most_servers_unresponsive(const std::vector<proto::Lun>& luns,
                                     TimePoint now) const;
  const proto::LunPath* select_new_owner(const proto::Lun& lun,
                                         LunCounts& lun_counts,
                                         TimePoint now) const;

  const LeaderHealth& health_;
  const Duration failback_delay_;
  const TimePoint start_time_;
  SlowLinkDetector links_;
  ReachabilityTracker reachability_;
  std::set<uint64_t> ended_boots_;
  // By LUN id and server name.
  std::map<std::pair<uint32_t, std::string>, PathTimes> path_times_;
  // Likewise, for servers that have a restored unfenced writer and no path.
  std::map<std::pair<uint32_t, std::string>, TimePoint>
      unregistered_heartbeat_times_;
};

}  // namespace arenafs::metadata_server
