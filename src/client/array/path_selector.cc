#include "client/array/path_selector.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/counter.h"
#include "client/session/membership.h"

namespace arenafs {
namespace {

constexpr Duration kNextPathDelay = 150ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kAvoidancePeriod = 10s;
// A path wins a race if it is this many times faster.
constexpr int kWinningRatio = 4;
// A path that answers sooner has capacity for duplicates.
constexpr Duration kIdleLatency = 100ms;
// Lost races occupy the other path for at most a twentieth of the time.
constexpr int kRaceIntervalRatio = 20;
constexpr Duration kMinRaceInterval = 500ms;
constexpr Duration kMaxRaceInterval = 60s;
// A standby's reads involve the leader, and bypass the page cache.
constexpr Duration kStandbyDelay = 50ms;
constexpr int kStandbyFactor = 2;
constexpr Duration kLatencyHalfLife = 2s;
constexpr Duration kLatencyLifetime = 10s;

}  // namespace

Duration PathSelector::Server::estimate_cost(bool is_owner,
                                             TimePoint now) const {
  // Only a race tries an unknown standby.
  if (now >= reply_time + kLatencyLifetime)
    return is_owner ? Duration() : Duration::max();
  // Otherwise the readahead of every mount would move to one standby at once.
  if (!is_owner)
    return kStandbyDelay + kStandbyFactor * latency * (pending_count + 1);
  // The decay makes reads return to an owner that they have left.
  const double age =
      std::chrono::duration<double>(now - reply_time) / kLatencyHalfLife;
  return std::chrono::duration_cast<Duration>(latency * std::exp2(-age));
}

struct PathSelector::Read {
  explicit Read(Scheduler& scheduler) : changed(scheduler) {}

  Condition changed;
  Sender send;
  std::string owner_name;
  // In the order of the attempts.
  std::vector<std::string> tried_names;
  std::set<std::string> pending_names;
  // Of the server that gave `response`.
  std::string responder_name;
  std::optional<Error> error;
  std::optional<Response> response;
};

Task<PathSelector::Response> PathSelector::send_read(const proto::Lun& lun,
                                                     Sender send) {
  const auto read = std::make_shared<Read>(scheduler_);
  read->send = std::move(send);
  read->owner_name = lun.server_name();
  TimePoint start_time;
  while (!read->response) {
    std::optional<proto::LunPath> path = select_path(lun, *read);
    if (!path) {
      if (read->pending_names.empty()) co_return *read->error;
      // A standby can have returned since the route was loaded.
      const bool is_notified = co_await read->changed.wait(
          lun.paths_size() < 2 ? scheduler_.get_time() + kNextPathDelay
                               : kNoDeadline);
      if (!is_notified) reload_routes_();
      continue;
    }
    std::string name;
    bool is_race = false;
    if (!read->tried_names.empty()) {
      name = read->tried_names.back();
      is_race = co_await wait_for_attempt(*read, name, start_time);
      if (read->response) break;
      COUNT_EVENT("client.read_next_path");
    }
    const TimePoint now = scheduler_.get_time();
    const Duration age = now - std::exchange(start_time, now);
    read->tried_names.push_back(path->server_name());
    read->pending_names.insert(path->server_name());
    ++servers_[path->server_name()].pending_count;
    scheduler_.spawn(is_race ? run_race(read, std::move(*path), name, age)
                             : run_attempt(read, std::move(*path)));
  }
  co_return std::move(*read->response);
}

std::optional<proto::LunPath> PathSelector::select_path(const proto::Lun& lun,
                                                        const Read& read) {
  const TimePoint now = scheduler_.get_time();
  const auto compute_rank = [&](const proto::LunPath& path) {
    const Server& server = servers_[path.server_name()];
    return std::pair(
        std::max(now, server.avoidance_expiry),
        server.estimate_cost(path.server_name() == read.owner_name, now));
  };
  const proto::LunPath* best = nullptr;
  for (const proto::LunPath& path : lun.paths()) {
    if (std::ranges::count(read.tried_names, path.server_name()) > 0) continue;
    if (best == nullptr || compute_rank(path) < compute_rank(*best))
      best = &path;
  }
  if (best == nullptr) return std::nullopt;
  return *best;
}

Task<bool> PathSelector::wait_for_attempt(Read& read, std::string name,
                                          TimePoint start_time) {
  Server& server = servers_[name];
  TimePoint deadline = start_time + kNextPathDelay;
  while (!read.response && read.pending_names.contains(name)) {
    const TimePoint now = scheduler_.get_time();
    if (now >= deadline) {
      if (now < server.evacuation_expiry) break;
      if (now >= server.next_race_time) {
        server.next_race_time = now + kMaxRaceInterval;
        co_return true;
      }
      deadline = now + kPollInterval;
    }
    co_await read.changed.wait(deadline);
  }
  co_return false;
}

Task<void> PathSelector::run_race(std::shared_ptr<Read> read,
                                  proto::LunPath path, std::string name,
                                  Duration age) {
  const TimePoint race_time = scheduler_.get_time();
  co_await run_attempt(read, path);
  const Duration latency = scheduler_.get_time() - race_time;
  Server& server = servers_[name];
  server.next_race_time =
      scheduler_.get_time() + std::clamp(kRaceIntervalRatio * latency,
                                         kMinRaceInterval, kMaxRaceInterval);
  if (read->responder_name != path.server_name()) co_return;
  co_await scheduler_.sleep_until(race_time - age + kWinningRatio * latency);
  if (!read->pending_names.contains(name)) co_return;
  const TimePoint now = scheduler_.get_time();
  COUNT_EVENT("client.read_path_avoided");
  server.avoidance_expiry = now + kAvoidancePeriod;
  if (latency < kIdleLatency || server.reply_time < race_time - age) {
    server.evacuation_expiry = server.avoidance_expiry;
  }
}

Task<void> PathSelector::run_attempt(std::shared_ptr<Read> read,
                                     proto::LunPath path) {
  const TimePoint start_time = scheduler_.get_time();
  Response response = co_await read->send(path);
  const std::string& name = path.server_name();
  read->pending_names.erase(name);
  const TimePoint now = scheduler_.get_time();
  const bool is_unreachable =
      response.has_error() && is_transport_error(response.get_error());
  Server& server = servers_[name];
  --server.pending_count;
  if (is_unreachable) {
    server.avoidance_expiry = now + kAvoidancePeriod;
  } else {
    const Duration latency = now - start_time;
    server.latency = now < server.reply_time + kLatencyLifetime
                         ? (server.latency + latency) / 2
                         : latency;
    server.reply_time = now;
  }
  if (read->response) co_return;
  read->changed.notify_all();
  const bool is_owner = name == read->owner_name;
  // Another path can succeed after an I/O error.
  if (!response.has_error() || (is_owner && !is_unreachable &&
                                !response.has_error(ErrorCode::kIoError))) {
    read->responder_name = name;
    read->response.emplace(std::move(response));
  } else if (is_owner || !read->error) {
    read->error = response.get_error();
  }
}

}  // namespace arenafs
