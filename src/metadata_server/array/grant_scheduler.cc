#include "metadata_server/array/grant_scheduler.h"

#include <algorithm>

#include "base/counter.h"
#include "metadata/state.h"
#include "metadata/striping.h"

namespace arenafs::metadata_server {
namespace {

// The period at which a waiter evaluates the conditions that depend on time.
constexpr Duration kCheckInterval = 50ms;

}  // namespace

void GrantScheduler::record_free_space(uint64_t log_index) {
  free_space_index_ = log_index;
  changed_.notify_all();
}

void GrantScheduler::end_shortage(Generation generation) {
  if (shortages_.erase(generation) > 0) changed_.notify_all();
}

Task<void> GrantScheduler::wait_for_turn(Generation generation) {
  const TimePoint deadline = scheduler_.get_time() + kCheckInterval;
  while (!is_abandoned_ && scheduler_.get_time() < deadline &&
         has_older_shortage(generation)) {
    co_await changed_.wait(deadline);
  }
}

bool GrantScheduler::has_older_shortage(Generation generation) const {
  const TimePoint now = scheduler_.get_time();
  const auto own = shortages_.find(generation);
  const TimePoint start_time =
      own != shortages_.end() && own->second.expiry > now
          ? own->second.start_time
          : kNoDeadline;
  return std::any_of(shortages_.begin(), shortages_.end(),
                     [&](const auto& entry) {
                       return entry.second.expiry > now &&
                              entry.second.start_time < start_time;
                     });
}

Task<bool> GrantScheduler::wait_until_full(Generation generation,
                                           metadata::LunSet excluded_luns,
                                           uint64_t log_index,
                                           TimePoint deadline) {
  COUNT_EVENT("metadata_server.space_shortage");
  const Shortage shortage = continue_shortage(generation, log_index, deadline);
  while (!is_abandoned_ && free_space_index_ <= log_index) {
    if (is_full(shortage)) {
      end_shortage(generation);
      co_return true;
    }
    const TimePoint now = scheduler_.get_time();
    if (now - shortage.start_time >= kAvoidanceDelay)
      add_avoidance(excluded_luns);
    if (now >= deadline) break;
    recall_grants();
    co_await changed_.wait(std::min(deadline, now + kCheckInterval));
  }
  co_return false;
}

void GrantScheduler::abandon_waits() {
  is_abandoned_ = true;
  changed_.notify_all();
}

GrantScheduler::Shortage GrantScheduler::continue_shortage(
    Generation generation, uint64_t log_index, TimePoint deadline) {
  const TimePoint now = scheduler_.get_time();
  Shortage& shortage = shortages_[generation];
  if (shortage.expiry <= now) shortage = {now, log_index};
  shortage.expiry = deadline + kRetryTimeout;
  return shortage;
}

bool GrantScheduler::has_shortage(Generation generation) const {
  const auto shortage = shortages_.find(generation);
  return shortage != shortages_.end() &&
         shortage->second.expiry > scheduler_.get_time();
}

Duration GrantScheduler::get_longest_shortage() const {
  const TimePoint now = scheduler_.get_time();
  Duration longest{};
  for (const auto& [generation, shortage] : shortages_) {
    if (shortage.expiry > now)
      longest = std::max(longest, now - shortage.start_time);
  }
  return longest;
}

uint64_t GrantScheduler::count_unreleased_bytes() const {
  const TimePoint now = scheduler_.get_time();
  uint64_t start_index = 0;
  for (const auto& [generation, shortage] : shortages_) {
    if (shortage.expiry > now && now - shortage.start_time >= kReleaseTimeout)
      start_index = std::max(start_index, shortage.start_index);
  }
  if (start_index == 0) return 0;
  const metadata::State& state = *state_.get_state();
  const metadata::UsableSpace space = metadata::compute_usable_space(state);
  uint64_t byte_count = 0;
  for (const auto& [address, grant] : state.grants.get_rows()) {
    if (grant.revocation_index == 0 && to_integer(grant.epoch) < start_index &&
        space.has_lun(get_lun_id(address))) {
      byte_count += state.arenas.get_row(address).free_bytes;
    }
  }
  return byte_count;
}

bool GrantScheduler::is_waiting_for_reclaim(Generation generation) const {
  return has_shortage(generation) && has_no_free_bytes();
}

void GrantScheduler::record_host_space(const proto::WatchLun& watch) {
  const LunId lun_id{watch.lun_id()};
  if (watch.has_host_available_bytes()) {
    host_reports_[lun_id] = {watch.incarnation(), watch.host_available_bytes(),
                             scheduler_.get_time() + kHostReportTimeout};
  } else {
    host_reports_.erase(lun_id);
  }
}

bool GrantScheduler::is_host_short(uint64_t free_bytes) const {
  if (host_reports_.empty()) return false;
  const metadata::State& state = *state_.get_state();
  const metadata::UsableSpace space = metadata::compute_usable_space(state);
  return std::ranges::any_of(host_reports_, [&](const auto& entry) {
    const auto& [lun_id, report] = entry;
    return space.has_lun(lun_id) &&
           state.luns.get_row(lun_id).incarnation == report.incarnation &&
           scheduler_.get_time() < report.expiry &&
           report.available_bytes < free_bytes;
  });
}

void GrantScheduler::add_avoidance(const metadata::LunSet& luns) {
  if (luns.none()) return;
  std::erase_if(avoidances_, [&](const Avoidance& avoidance) {
    return avoidance.luns == luns;
  });
  avoidances_.push_back({luns, scheduler_.get_time() + kAvoidanceTimeout});
}

void GrantScheduler::renew_avoidances(const metadata::LunSet& excluded_luns) {
  const TimePoint now = scheduler_.get_time();
  std::erase_if(avoidances_, [now](const Avoidance& avoidance) {
    return avoidance.expiry <= now;
  });
  for (Avoidance& avoidance : avoidances_) {
    if ((avoidance.luns & excluded_luns) == avoidance.luns)
      avoidance.expiry = now + kAvoidanceTimeout;
  }
}

void GrantScheduler::exchange_rates(proto::AcquireGrant& request) {
  rates_.record_rates(request.lun_rates(), scheduler_.get_time());
  *request.mutable_lun_rates() = rates_.list_rates(scheduler_.get_time());
}

void GrantScheduler::add_striping(proto::MutationResult& result,
                                  uint64_t state_size_limit) const {
  proto::Striping& striping = *result.mutable_striping() =
      metadata::compute_striping(*state_.get_state(), state_size_limit);
  *striping.mutable_lun_rates() = rates_.list_rates(scheduler_.get_time());
}

std::vector<metadata::LunSet> GrantScheduler::list_avoided_luns() const {
  std::vector<metadata::LunSet> sets;
  for (const Avoidance& avoidance : avoidances_) {
    if (scheduler_.get_time() < avoidance.expiry)
      sets.push_back(avoidance.luns);
  }
  return sets;
}

bool GrantScheduler::has_no_free_bytes() const {
  const metadata::UsableSpace space =
      metadata::compute_usable_space(*state_.get_state());
  return space.capacity_bytes > 0 && space.get_unused_bytes() == 0;
}

// The inodes and trash entries of deletions during the shortage do not count: a
// stream of deletions that free nothing would postpone the answer forever.
bool GrantScheduler::is_full(const Shortage& shortage) const {
  const metadata::State& state = *state_.get_state();
  const auto& entries = state.trash_entries.get_rows();
  return has_no_free_bytes() && state.indexes.deleted_snapshot_ids.empty() &&
         (entries.empty() ||
          to_integer(entries.begin()->first) > shortage.start_index) &&
         scheduler_.get_time() - shortage.start_time >= kCloseReportDelay &&
         !reclaim_.has_pending_inode(shortage.start_time);
}

void GrantScheduler::recall_grants() {
  const TimePoint now = scheduler_.get_time();
  if (now < next_recall_time_ ||
      state_.get_pending_space().granted_free_bytes == 0) {
    return;
  }
  next_recall_time_ = now + kRecallInterval;
  const uint64_t previous_index =
      std::exchange(recall_index_, state_.get_applied_index());
  const auto is_new = [previous_index](const metadata::GrantId& grant) {
    return to_integer(grant.epoch) > previous_index;
  };
  for (const metadata::MemberIdentity& member : state_.list_live_members()) {
    const std::vector<metadata::GrantId> grants =
        state_.list_open_grants(member.generation);
    if (!std::all_of(grants.begin(), grants.end(), is_new))
      recall_member_grants(member.generation);
  }
}

void GrantScheduler::recall_member_grants(Generation generation) {
  if (sessions_.get_notices(generation).has_grant_recall()) return;
  COUNT_EVENT("metadata_server.grants_recalled");
  proto::Notice notice;
  notice.mutable_release_grants();
  sessions_.send_notice(generation, std::move(notice));
}

}  // namespace arenafs::metadata_server
