#include "scrubber/lun_monitor.h"

#include <spdlog/spdlog.h>

#include "scrubber/cluster_access.h"

namespace arenafs::scrubber {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 5s;

}  // namespace

Task<Result<Reply<proto::BlockResponse>>> LunMonitor::call_lun(
    Operation operation, LunId lun_id, const proto::BlockRequest& request,
    Duration timeout) {
  if (!luns_.contains(lun_id)) runtime_.spawn(run_probes(lun_id));
  LunState& lun = luns_[lun_id];
  const TimePoint now = runtime_.get_time();
  const auto start_time = lun.call_start_times.insert(now);
  Result<Reply<proto::BlockResponse>> reply =
      co_await array_.call(operation, lun_id, request, now + timeout);
  lun.call_start_times.erase(start_time);
  co_return std::move(reply);
}

std::vector<uint32_t> LunMonitor::list_unreachable_luns() const {
  std::vector<uint32_t> lun_ids;
  for (const auto& [lun_id, lun] : luns_) {
    if (!lun.is_reachable) lun_ids.push_back(to_integer(lun_id));
  }
  return lun_ids;
}

bool LunMonitor::is_reachable(LunId lun_id) const {
  const auto lun = luns_.find(lun_id);
  return lun == luns_.end() || lun->second.is_reachable;
}

bool LunMonitor::is_stalled(LunId lun_id) const {
  const auto lun = luns_.find(lun_id);
  return lun != luns_.end() && !lun->second.call_start_times.empty() &&
         runtime_.get_time() - *lun->second.call_start_times.begin() >=
             kLunCallTimeout;
}

Task<void> LunMonitor::run_probes(LunId lun_id) {
  proto::BlockRequest request;
  request.set_probe_lun_id(to_integer(lun_id));
  while (true) {
    co_await runtime_.sleep_for(kProbeInterval);
    const Operation operation = membership_.begin_background_operation();
    if (membership_.check_operation(operation).has_error()) continue;
    const Result<Reply<proto::BlockResponse>> reply = co_await array_.call(
        operation, lun_id, request, runtime_.get_time() + kProbeTimeout);
    const bool has_failed = reply.has_error() && !array_.is_removed(lun_id);
    if (std::exchange(luns_[lun_id].is_reachable, !has_failed) && has_failed) {
      spdlog::warn("LUN {} is unreachable: {}", lun_id,
                   reply.get_error().message);
    }
  }
}

}  // namespace arenafs::scrubber
