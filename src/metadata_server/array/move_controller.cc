#include "metadata_server/array/move_controller.h"

#include <set>
#include <tuple>

#include "base/store_epoch.h"
#include "protocol/lun_paths.h"

namespace arenafs::metadata_server {
namespace {

// An owner is stalled, and the array not merely slow, if its test read takes
// this many times as long as the slowest recent one of its standby.
constexpr int kStallRatio = 4;
constexpr Duration kMaxPeakIdleDuration = 10s;
// The peak loses one second in this many.
constexpr int kPeakDecayRatio = 10;

// A restore resets the LUN's incarnation to zero, until its adoption.
bool is_restored_writer(const proto::Lun& lun,
                        const proto::UnfencedWriter& writer) {
  return lun.incarnation() == 0 || get_store_epoch(writer.incarnation()) <
                                       get_store_epoch(lun.incarnation());
}

}  // namespace

void MoveController::record_heartbeat(const proto::Lun& lun,
                                      const std::string& server_name,
                                      const proto::WatchPaths::Path& path,
                                      TimePoint now) {
  const proto::LunPath* known = find_lun_path(lun, server_name);
  const auto is_own_restored_writer = [&](const proto::UnfencedWriter& writer) {
    return writer.path().server_name() == server_name &&
           is_restored_writer(lun, writer);
  };
  if (known == nullptr &&
      std::ranges::any_of(lun.unfenced_writers(), is_own_restored_writer)) {
    unregistered_heartbeat_times_[{lun.lun_id(), server_name}] = now;
  }
  if (known == nullptr || known->identity() != path.identity()) return;
  PathTimes& times = path_times_
                         .try_emplace({path.lun_id(), server_name},
                                      PathTimes{.usable_time = start_time_})
                         .first->second;
  const Duration idle_duration = 1ms * path.storage_idle_ms();
  const bool can_own = path.is_usable() && idle_duration < kMoveTimeout / 2;
  times.idle_duration = idle_duration;
  times.has_slow_storage = path.has_slow_storage();
  times.peak_idle_duration = std::clamp<Duration>(
      times.peak_idle_duration - (now - times.heartbeat_time) / kPeakDecayRatio,
      std::min(idle_duration, kMaxPeakIdleDuration), kMaxPeakIdleDuration);
  if (reachability_.is_unreachable(server_name, now))
    times.unreachable_time = now;
  if (!can_own || times.identity != path.identity() ||
      now - times.usable_time >= kMoveTimeout) {
    times.usable_since.reset();
  }
  times.identity = path.identity();
  times.heartbeat_time = now;
  if (path.is_usable())
    times.usable_time = std::max(times.usable_time, now - idle_duration);
  if (can_own && !times.usable_since) times.usable_since = now;
}

void MoveController::record_registration(const proto::Lun& registration,
                                         TimePoint now) {
  for (const proto::LunPath& path : registration.paths()) {
    const auto times =
        path_times_.find({registration.lun_id(), path.server_name()});
    // An owner that cannot open the LUN repeats its registration.
    if (times != path_times_.end() && times->second.identity == path.identity())
      continue;
    proto::WatchPaths::Path heartbeat;
    heartbeat.set_lun_id(registration.lun_id());
    heartbeat.set_identity(path.identity());
    heartbeat.set_is_usable(true);
    record_heartbeat(registration, path.server_name(), heartbeat, now);
  }
}

Result<void> MoveController::check_name_unused(
    const proto::Lun& lun, const proto::RegisterLun& request,
    TimePoint now) const {
  const proto::LunPath* known = find_lun_path(lun, request.lun().server_name());
  if (known == nullptr || request.lun().paths().empty()) return {};
  const proto::LunPath& path = request.lun().paths(0);
  const bool is_restart = path.server_address() == known->server_address() &&
                          !request.require_same_address();
  if (is_restart || path.identity() == known->identity() ||
      has_elapsed(get_times(lun, *known).heartbeat_time, kMoveTimeout, now)) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "another process serves lun_id={} as block server {}, at {}",
      lun.lun_id(), known->server_name(), known->server_address());
}

MoveController::PathTimes MoveController::get_times(
    const proto::Lun& lun, const proto::LunPath& path) const {
  const auto times = path_times_.find({lun.lun_id(), path.server_name()});
  if (times != path_times_.end()) return times->second;
  return {.heartbeat_time = start_time_, .usable_time = start_time_};
}

bool MoveController::is_usable(const proto::Lun& lun,
                               const proto::LunPath& path,
                               TimePoint now) const {
  const PathTimes times = get_times(lun, path);
  return times.usable_since && times.identity == path.identity() &&
         now - times.usable_time < kMoveTimeout / 2;
}

bool MoveController::is_usable_for(const proto::Lun& lun,
                                   const proto::LunPath& path,
                                   Duration duration, TimePoint now) const {
  return is_usable(lun, path, now) &&
         now - get_times(lun, path).usable_since.value_or(now) >= duration;
}

bool MoveController::has_owner_failed(const proto::Lun& lun,
                                      const proto::LunPath& owner,
                                      const proto::LunPath& standby,
                                      TimePoint now) const {
  // The owner's next probe starts up to 500 ms after the loss of its storage.
  constexpr Duration kStorageTimeout = kMoveTimeout - 500ms;
  constexpr Duration kMinAdvantage = kMoveTimeout / 2;
  const PathTimes times = get_times(lun, owner);
  if (has_elapsed(times.heartbeat_time, kMoveTimeout / 2, now))
    return has_elapsed(times.usable_time, kMoveTimeout, now);
  // A fault of the whole array reaches and leaves the paths at different times.
  if (!is_usable_for(lun, standby, kMinAdvantage, now)) return false;
  if (reachability_.is_unreachable(owner.server_name(), now) &&
      !reachability_.is_unreachable(standby.server_name(), now)) {
    return true;
  }
  const PathTimes standby_times = get_times(lun, standby);
  const Duration timeout =
      times.idle_duration < kMinAdvantage
          ? kStorageTimeout
          : std::max(kStorageTimeout,
                     kStallRatio * standby_times.peak_idle_duration);
  return has_elapsed(times.usable_time, timeout, now) &&
         standby_times.usable_time >= times.usable_time + kMinAdvantage;
}

bool MoveController::has_elapsed(TimePoint start_time, Duration duration,
                                 TimePoint now) const {
  return health_.get_healthy_duration(start_time, now) >= duration;
}

// The cause is then more likely at the leader. A server that has already lost
// its LUNs does not count.
bool MoveController::are_most_servers_unresponsive(
    const std::vector<proto::Lun>& luns, TimePoint now) const {
  std::set<std::string> responsive_names;
  std::set<std::string> unresponsive_names;
  for (const proto::Lun& lun : luns) {
    for (const proto::LunPath& path : lun.paths()) {
      if (!has_elapsed(get_times(lun, path).heartbeat_time, kMoveTimeout / 2,
                       now)) {
        responsive_names.insert(path.server_name());
      } else if (path.server_name() == lun.server_name()) {
        unresponsive_names.insert(path.server_name());
      }
    }
  }
  return unresponsive_names.size() > responsive_names.size();
}

const proto::LunPath* MoveController::select_new_owner(const proto::Lun& lun,
                                                       LunCounts& lun_counts,
                                                       TimePoint now) const {
  const proto::LunPath* owner = find_lun_path(lun, lun.server_name());
  if (owner == nullptr) return nullptr;
  const auto is_slow = [&](const proto::LunPath& path) {
    return now < links_.get_slow_expiry(path.server_name());
  };
  const auto compute_rank = [&](const proto::LunPath& path) {
    return std::tuple(reachability_.is_unreachable(path.server_name(), now),
                      get_times(lun, path).has_slow_storage, is_slow(path),
                      !path.is_preferred(), lun_counts[path.server_name()]);
  };
  const proto::LunPath* best = nullptr;
  for (const proto::LunPath& path : lun.paths()) {
    if (&path == owner || !is_usable(lun, path, now)) continue;
    if (best == nullptr || compute_rank(path) < compute_rank(*best))
      best = &path;
  }
  if (best == nullptr || has_owner_failed(lun, *owner, *best, now)) return best;
  // Such a server replaces only a failed one.
  if (reachability_.is_unreachable(best->server_name(), now) ||
      get_times(lun, *best).has_slow_storage) {
    return nullptr;
  }
  if (is_slow(*owner)) return best;
  const bool is_failback_due =
      best->is_preferred() && !is_failback_delayed(best->server_name(), now) &&
      get_times(lun, *best).unreachable_time + failback_delay_ <= now &&
      is_usable_for(lun, *best, failback_delay_, now);
  return is_failback_due ? best : nullptr;
}

std::vector<proto::ChangeLunRoute> MoveController::plan_changes(
    const std::vector<proto::Lun>& luns, TimePoint now) const {
  std::vector<proto::ChangeLunRoute> changes;
  if (are_most_servers_unresponsive(luns, now)) return changes;
  LunCounts lun_counts;
  for (const proto::Lun& lun : luns) ++lun_counts[lun.server_name()];
  for (const proto::Lun& lun : luns) {
    proto::ChangeLunRoute change;
    change.set_lun_id(lun.lun_id());
    change.set_incarnation(lun.incarnation());
    for (const proto::LunPath& path : lun.paths()) {
      if (path.server_name() != lun.server_name() &&
          has_elapsed(get_times(lun, path).heartbeat_time, kStandbyTimeout,
                      now)) {
        change.set_removed_standby(path.server_name());
      }
    }
    if (const proto::LunPath* owner = select_new_owner(lun, lun_counts, now)) {
      change.set_new_owner(owner->server_name());
      ++lun_counts[owner->server_name()];
    }
    if (change.kind_case() != proto::ChangeLunRoute::KIND_NOT_SET) {
      changes.push_back(std::move(change));
    }
  }
  return changes;
}

bool MoveController::can_end_responsive_writer(
    const proto::Lun& lun, const std::vector<proto::Lun>& luns,
    const proto::LunPath& writer, bool is_urgent, TimePoint now) const {
  const Duration timeout = is_urgent ? kUrgentDrainTimeout : kDrainTimeout;
  const proto::LunPath* owner = find_lun_path(lun, lun.server_name());
  if (owner == nullptr || owner->server_name() == writer.server_name() ||
      !is_usable_for(lun, *owner, timeout, now) ||
      !has_elapsed(get_times(lun, writer).usable_time, timeout, now)) {
    return false;
  }
  const auto needs_writer = [&](const proto::Lun& other) {
    return other.server_name() == writer.server_name() &&
           std::ranges::none_of(other.paths(), [&](const proto::LunPath& path) {
             return path.server_name() != writer.server_name() &&
                    is_usable(other, path, now) &&
                    !reachability_.is_unreachable(path.server_name(), now);
           });
  };
  return std::ranges::none_of(luns, needs_writer);
}

// A restore erases the paths, and brings back writers that can have been fenced
// since the backup. Their server registers only after the LUN's adoption.
bool MoveController::is_registration_pending(const proto::Lun& lun,
                                             const proto::LunPath& writer,
                                             TimePoint now) const {
  if (lun.incarnation() == 0) return true;
  const auto entry =
      unregistered_heartbeat_times_.find({lun.lun_id(), writer.server_name()});
  return entry != unregistered_heartbeat_times_.end() &&
         !has_elapsed(entry->second, kMoveTimeout, now);
}

uint64_t MoveController::select_writer_to_fence(
    const proto::Lun& lun, const std::vector<proto::Lun>& luns,
    const std::string& server_name, bool is_urgent, TimePoint now) const {
  // The fence of an attested writer can fail for ever.
  std::vector<proto::UnfencedWriter> writers(lun.unfenced_writers().begin(),
                                             lun.unfenced_writers().end());
  std::ranges::stable_sort(writers, {},
                           &proto::UnfencedWriter::is_attested_off);
  for (const proto::UnfencedWriter& writer : writers) {
    const proto::LunPath& path = writer.path();
    const PathTimes times = get_times(lun, path);
    std::string fencer_name = lun.server_name();
    if (path.identity().empty()) {
      return fencer_name == server_name ? writer.incarnation() : 0;
    }
    if (path.is_fence_destructive() && is_registration_pending(lun, path, now))
      continue;
    const bool is_awaited = is_urgent || writer.is_fence_requested();
    // A writer that has lost its storage cannot drain. Only a reservation
    // fences it without ending its other LUNs.
    const TimePoint response_time =
        path.is_fence_destructive() ? times.heartbeat_time : times.usable_time;
    if (has_elapsed(response_time, kMoveTimeout, now)) {
      if (path.is_fence_destructive() && !is_awaited &&
          !has_elapsed(times.heartbeat_time, kDrainTimeout, now)) {
        continue;
      }
    } else if (!times.identity.empty() && times.identity != path.identity()) {
      // Its successor can fence it without ending a running server.
      fencer_name = path.server_name();
    } else if (!can_end_responsive_writer(lun, luns, path, is_awaited, now)) {
      continue;
    }
    return fencer_name == server_name ? writer.incarnation() : 0;
  }
  return 0;
}

}  // namespace arenafs::metadata_server
