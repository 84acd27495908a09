#include "block_server/ownership/path_follower.h"

#include "protocol/limits.h"

namespace arenafs::block {
namespace {

constexpr Duration kHeartbeatRetryInterval = 50ms;

}  // namespace

void PathFollower::add_path(LunId lun_id, LunPath& path,
                            HealthReader read_health) {
  entries_.emplace(lun_id, Entry{&path, std::move(read_health)});
  runtime_.spawn(path.run_registration_checker());
  if (entries_.size() == 1) runtime_.spawn(run_heartbeats());
}

Task<void> PathFollower::run_heartbeats() {
  bool is_first = true;
  while (true) {
    const Result<void> result = co_await watch_paths(is_first);
    is_first = result.has_error();
    if (result.has_error())
      co_await runtime_.sleep_for(kHeartbeatRetryInterval);
  }
}

Task<Result<void>> PathFollower::watch_paths(bool is_first) {
  proto::MetadataRequest request;
  proto::WatchPaths& watch = *request.mutable_watch_paths();
  watch.set_is_first(is_first);
  *watch.mutable_link_load() = link_.describe_load();
  std::set<uint64_t> ended_boots;
  for (const auto& [lun_id, entry] : entries_) {
    ended_boots.merge(entry.path->get_fence().list_ended_boots());
    proto::WatchPaths::Path& path = *watch.add_paths();
    path = entry.read_health();
    path.set_lun_id(to_integer(lun_id));
    path.set_identity(entry.path->get_description().identity());
  }
  watch.mutable_ended_boots()->Assign(ended_boots.begin(), ended_boots.end());
  CO_ASSIGN_OR_RETURN(
      const proto::MetadataResponse response,
      co_await leader_.call(request, runtime_.get_time() + kMaxServerWait));
  reply_time_ = runtime_.get_time();
  link_.set_slow(response.is_link_slow());
  for (const auto& [lun_id, entry] : entries_) {
    for (const uint64_t boot : response.ended_boots()) {
      if (!ended_boots.contains(boot))
        entry.path->get_fence().add_ended_boot(boot);
    }
    const auto route = std::ranges::find(
        response.lun_routes(), to_integer(lun_id),
        [](const proto::LunRoute& other) { return other.lun().lun_id(); });
    entry.path->apply_route(route == response.lun_routes().end()
                                ? proto::LunRoute::default_instance()
                                : *route);
  }
  co_return {};
}

}  // namespace arenafs::block
