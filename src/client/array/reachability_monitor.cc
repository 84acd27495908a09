#include "client/array/reachability_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/block.pb.h"
#include "protocol/lun_paths.h"

namespace arenafs {
namespace {

constexpr Duration kMinSilence = 300ms;
constexpr Duration kProbeRetryInterval = 200ms;

}  // namespace

void ReachabilityMonitor::check_server(const std::string& server_name) {
  if (checked_names_.insert(server_name).second)
    runtime_.spawn(run_checks(server_name));
}

Task<void> ReachabilityMonitor::run_checks(std::string server_name) {
  bool is_reported = false;
  std::optional<Target> target = find_target_(server_name);
  while (target && target->receive_time < runtime_.get_time() - kMinSilence) {
    const TimePoint start_time = runtime_.get_time();
    const TimePoint deadline = start_time + kUnreachableTimeout;
    std::vector<Task<bool>> probes;
    probes.push_back(
        probe_address(target->address, target->lun_id, start_time, deadline));
    // They get half of the time, so a slow link of this member reports nobody.
    for (const std::string& address : target->other_addresses) {
      probes.push_back(probe_address(address, target->lun_id,
                                     deadline - kUnreachableTimeout / 2,
                                     deadline));
    }
    const std::vector<bool> answers =
        co_await collect_all(runtime_, std::move(probes));
    target = find_target_(server_name);
    if (answers.front() || !target || target->receive_time >= start_time) break;
    if (std::ranges::count(answers, true) == 0) continue;
    if (!std::exchange(is_reported, true))
      spdlog::warn("{} does not answer at {}, unlike another block server",
                   server_name, target->address);
    runtime_.spawn(report_server(server_name));
  }
  checked_names_.erase(server_name);
}

Task<bool> ReachabilityMonitor::probe_address(std::string address, LunId lun_id,
                                              TimePoint start_time,
                                              TimePoint deadline) {
  co_await runtime_.sleep_until(start_time);
  Channel channel(runtime_, credentials_, std::move(address));
  proto::BlockRequest request;
  request.set_probe_lun_id(to_integer(lun_id));
  while (runtime_.get_time() < deadline) {
    const auto reply = co_await channel.call<proto::BlockResponse>(
        ServiceId::kBlock, request, deadline);
    if (!reply.has_error()) co_return true;
    co_await runtime_.sleep_until(
        std::min(deadline, runtime_.get_time() + kProbeRetryInterval));
  }
  co_return false;
}

Task<void> ReachabilityMonitor::report_server(std::string server_name) {
  const Operation operation{membership_.get_generation(),
                            runtime_.get_time() + kUnreachableTimeout};
  proto::MetadataRequest request;
  proto::ReportUnreachableServers& report =
      *request.mutable_report_unreachable_servers();
  report.set_generation(to_integer(operation.generation));
  report.add_server_names(std::move(server_name));
  std::ignore = co_await metadata_.call(operation, request);
}

}  // namespace arenafs
