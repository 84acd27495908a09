#include "block_server/ownership/path_follower.h"

#include "protocol/limits.h"

namespace arenafs::block {
namespace {

constexpr Duration kHeartbeatRetryInterval = 50ms;
// Several elections fit in it.
constexpr Duration kMemberListLifetime = 15s;

}  // namespace

void PathFollower::add_path(LunId lun_id, LunPath& path,
                            std::function<bool()> is_usable) {
  entries_.emplace(lun_id, Entry{&path, std::move(is_usable)});
  runtime_.spawn(path.run_registration_checker());
  if (entries_.size() == 1) runtime_.spawn(run_heartbeats());
}

Result<AdmissionTable::Admission> PathFollower::admit_read(
    const Claim& claim, uint64_t min_log_index) {
  if (runtime_.get_time() >= expiry_time_ ||
      members_.get_log_index() < min_log_index) {
    return Error{ErrorCode::kUnavailable,
                 "the standby has no current list of members"};
  }
  return members_.admit_request(claim);
}

Task<void> PathFollower::run_heartbeats() {
  while (true) {
    const Result<void> result = co_await watch_paths();
    if (result.has_error()) co_await runtime_.sleep_for(kHeartbeatRetryInterval);
  }
}

Task<Result<void>> PathFollower::watch_paths() {
  proto::MetadataRequest request;
  proto::WatchPaths& watch = *request.mutable_watch_paths();
  watch.set_after_index(members_.get_log_index());
  for (const auto& [lun_id, entry] : entries_) {
    proto::WatchPaths::Path& path = *watch.add_paths();
    path.set_lun_id(to_integer(lun_id));
    path.set_identity(entry.path->get_description().identity());
    path.set_is_usable(entry.is_usable());
  }
  const TimePoint start_time = runtime_.get_time();
  CO_ASSIGN_OR_RETURN(const proto::MetadataResponse response,
      co_await leader_.call(request, start_time + kMaxServerWait));
  if (response.lun_changes().log_index() < members_.get_log_index()) {
    co_return Error{ErrorCode::kFailedPrecondition, "the store has lost entries"};
  }
  members_.apply_changes(response.lun_changes());
  expiry_time_ = start_time + kMemberListLifetime;
  for (const auto& [lun_id, entry] : entries_) {
    const auto route = std::ranges::find(
        response.lun_routes(), to_integer(lun_id),
        [](const proto::LunRoute& other) { return other.lun().lun_id(); });
    entry.path->apply_route(route == response.lun_routes().end()
                                ? proto::LunRoute::default_instance() : *route);
  }
  co_return {};
}

}  // namespace arenafs::block
