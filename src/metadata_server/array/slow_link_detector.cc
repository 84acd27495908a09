#include "metadata_server/array/slow_link_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"

namespace arenafs::metadata_server {
namespace {

// Fewer mounts can be delayed by their own links.
constexpr uint32_t kMinDelayedMountCount = 3;
// A link that is only busy carries at least as much as the others.
constexpr double kRateRatio = 2.5;
// A delay that all servers share has another cause.
constexpr uint64_t kDelayRatio = 2;
constexpr Duration kReportLifetime = 1s;

}  // namespace

void SlowLinkDetector::record_load(const std::string& server_name,
                                   const proto::LinkLoad& load, TimePoint now) {
  Server& server = servers_[server_name];
  server.load = load;
  server.report_time = now;
  if (load.delayed_mount_count() < kMinDelayedMountCount ||
      !is_slower_than_others(server, now)) {
    return;
  }
  COUNT_EVENT("metadata_server.slow_link_found");
  spdlog::warn("the link of {} is slow, so its LUNs move: {}", server_name,
               load.ShortDebugString());
  server.slow_expiry = now + kSlowPeriod;
}

TimePoint SlowLinkDetector::get_slow_expiry(
    const std::string& server_name) const {
  const auto server = servers_.find(server_name);
  return server == servers_.end() ? TimePoint::min()
                                  : server->second.slow_expiry;
}

bool SlowLinkDetector::is_slower_than_others(const Server& server,
                                             TimePoint now) const {
  bool has_faster_server = false;
  for (const auto& [name, other] : servers_) {
    if (now < other.slow_expiry) return false;
    const Duration age = now - other.report_time;
    if (&other == &server || age > kSlowPeriod) continue;
    // The survivors of a failure have no capacity for a wrong decision.
    if (age > kReportLifetime ||
        kDelayRatio * other.load.delayed_mount_count() >
            server.load.delayed_mount_count()) {
      return false;
    }
    has_faster_server |=
        static_cast<double>(other.load.peak_rate()) >
        kRateRatio * static_cast<double>(server.load.current_rate());
  }
  return has_faster_server;
}

}  // namespace arenafs::metadata_server
