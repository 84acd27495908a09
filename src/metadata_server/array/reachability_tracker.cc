#include "metadata_server/array/reachability_tracker.h"

#include <algorithm>

#include "protocol/lun_paths.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kMaxHeartbeatGap = 750ms;
// A mount repeats its report after each kUnreachableTimeout.
constexpr Duration kUnreachableReportLifetime = 3 * kUnreachableTimeout;
// One mount with a bad link must not take a server from all the others.
constexpr size_t kActiveMountsPerReport = 10;

}  // namespace

void ReachabilityTracker::record_heartbeat(const std::string& server_name,
                                           const proto::LinkLoad& load,
                                           TimePoint now) {
  const auto [entry, is_new] = servers_.try_emplace(server_name);
  Server& server = entry->second;
  if (is_new || now - server.heartbeat_time > kMaxHeartbeatGap)
    server.responsive_since = now;
  server.heartbeat_time = now;
  server.active_mount_count = load.active_mount_count();
  std::erase_if(server.report_times, [now](const auto& report) {
    return now - report.second > kUnreachableReportLifetime;
  });
}

void ReachabilityTracker::record_report(const std::string& server_name,
                                        const std::string& member_name,
                                        TimePoint now) {
  const auto entry = servers_.find(server_name);
  if (entry == servers_.end()) return;
  Server& server = entry->second;
  if (now - server.heartbeat_time <= kMaxHeartbeatGap &&
      now - server.responsive_since > kUnreachableTimeout + kMaxHeartbeatGap) {
    server.report_times[member_name] = now;
  }
}

bool ReachabilityTracker::is_unreachable(const std::string& server_name,
                                         TimePoint now) const {
  const auto entry = servers_.find(server_name);
  if (entry == servers_.end() || entry->second.report_times.empty())
    return false;
  const size_t limit =
      kActiveMountsPerReport * entry->second.report_times.size();
  return std::ranges::none_of(servers_, [&](const auto& other) {
    return now - other.second.heartbeat_time <= kMaxHeartbeatGap &&
           other.second.active_mount_count > limit;
  });
}

}  // namespace arenafs::metadata_server
