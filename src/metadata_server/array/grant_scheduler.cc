#include "metadata_server/array/grant_scheduler.h"

#include <algorithm>

#include "base/counter.h"
#include "metadata/state.h"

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
                                           uint64_t log_index,
                                           TimePoint deadline) {
  COUNT_EVENT("metadata_server.space_shortage");
  const TimePoint start_time = continue_shortage(generation, deadline);
  while (!is_abandoned_ && free_space_index_ <= log_index) {
    if (is_full(start_time)) {
      end_shortage(generation);
      co_return true;
    }
    const TimePoint now = scheduler_.get_time();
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

TimePoint GrantScheduler::continue_shortage(Generation generation,
                                            TimePoint deadline) {
  const TimePoint now = scheduler_.get_time();
  Shortage& shortage = shortages_[generation];
  if (shortage.expiry <= now) shortage.start_time = now;
  shortage.expiry = deadline + kRetryTimeout;
  return shortage.start_time;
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

bool GrantScheduler::is_waiting_for_reclaim(Generation generation) const {
  return has_shortage(generation) && has_no_free_bytes();
}

void GrantScheduler::record_host_space(
    LunId lun_id, std::optional<uint64_t> available_bytes) {
  if (available_bytes) {
    host_available_bytes_[lun_id] = *available_bytes;
  } else {
    host_available_bytes_.erase(lun_id);
  }
}

bool GrantScheduler::is_host_short(uint64_t free_bytes) const {
  return std::ranges::any_of(host_available_bytes_, [&](const auto& entry) {
    return entry.second < free_bytes;
  });
}

bool GrantScheduler::has_no_free_bytes() const {
  proto::Query query;
  query.mutable_get_usage();
  const proto::Usage usage = state_.run_query(query).result.get_value().usage();
  return usage.capacity_bytes() > 0 && usage.free_bytes() == 0 &&
         usage.trash_entry_count() == 0;
}

// Inodes that were unlinked during the shortage do not count: a stream of
// deletions that free nothing would otherwise postpone the answer forever.
bool GrantScheduler::is_full(TimePoint shortage_start_time) const {
  return has_no_free_bytes() &&
         state_.get_state()->indexes.deleted_snapshot_ids.empty() &&
         scheduler_.get_time() - shortage_start_time >= kCloseReportDelay &&
         !reclaim_.has_pending_inode(shortage_start_time);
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
