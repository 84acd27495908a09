#include "metadata_server/reclaim_tracker.h"

#include <algorithm>

namespace arenafs::metadata_server {
namespace {

// Bounds the duration of one advance_time().
constexpr size_t kMaxRequestInodeCount = 16 * 1024;
constexpr size_t kPrefetchCount = 32;

}  // namespace

void ReclaimTracker::add_inode(const metadata::UnlinkedInode& inode,
                               BarrierPointer barrier, TimePoint unlink_time) {
  inodes_.try_emplace(inode.inode_id, Inode{.unlink_time = unlink_time});
  pending_inodes_.emplace(unlink_time, inode.inode_id);
  settling_inodes_.push_back({inode, std::move(barrier)});
}

void ReclaimTracker::remove_inode(InodeId inode_id) {
  const auto node = inodes_.extract(inode_id);
  CHECK(!node.empty() && node.mapped().is_requested,
        "inode_id={} was reclaimed before its grace period ended", inode_id);
  pending_inodes_.erase({node.mapped().unlink_time, inode_id});
  reclaimable_inodes_.erase({node.mapped().unlink_time, inode_id});
  sessions_.take_inode_holders(inode_id);
}

void ReclaimTracker::retain_inode(InodeId inode_id) {
  const auto node = inodes_.extract(inode_id);
  CHECK(!node.empty(), "inode_id={} was not unlinked", inode_id);
  pending_inodes_.erase({node.mapped().unlink_time, inode_id});
  reclaimable_inodes_.erase({node.mapped().unlink_time, inode_id});
  std::erase_if(settling_inodes_, [&](const SettlingInode& settling) {
    return settling.inode.inode_id == inode_id;
  });
  absl::erase_if(grace_inodes_,
                 [&](const auto& entry) { return entry.second == inode_id; });
  for (auto holder = holders_.begin(); holder != holders_.end();) {
    absl::btree_set<InodeId>& inode_ids = holder->second.inode_ids;
    // A later unlink must ask this member again.
    if (inode_ids.erase(inode_id) > 0) {
      sessions_.reveal_inode(holder->first, inode_id);
      std::erase(holder->second.unsent_inode_ids, inode_id);
    }
    holder = inode_ids.empty() ? holders_.erase(holder) : std::next(holder);
  }
}

bool ReclaimTracker::is_open_refused(InodeId inode_id) const {
  const auto entry = inodes_.find(inode_id);
  return entry != inodes_.end() && entry->second.is_requested;
}

void ReclaimTracker::record_closed(Generation generation, InodeId inode_id) {
  const auto entry = holders_.find(generation);
  if (entry == holders_.end()) return;
  if (entry->second.inode_ids.erase(inode_id) > 0) release_inode(inode_id);
  if (entry->second.inode_ids.empty()) holders_.erase(entry);
}

void ReclaimTracker::record_answer(Generation generation, uint64_t sequence) {
  const auto entry = holders_.find(generation);
  if (entry == holders_.end()) return;
  Holder& holder = entry->second;
  holder.answered_sequence = std::max(holder.answered_sequence, sequence);
  if (sequence >= holder.check_sequence)
    holder.confirmed_time = holder.check_time;
}

void ReclaimTracker::resume_member(Generation generation, TimePoint now) {
  const auto entry = holders_.find(generation);
  if (entry == holders_.end()) return;
  Holder& holder = entry->second;
  absl::erase_if(holder.inode_ids, [&](InodeId inode_id) {
    if (sessions_.is_revealed(generation, inode_id)) return false;
    release_inode(inode_id);
    return true;
  });
  holder.recent_requests.clear();
  holder.answered_sequence = holder.check_sequence = 0;
  holder.check_time = holder.confirmed_time;
  if (holder.inode_ids.empty()) {
    holders_.erase(entry);
  } else {
    repeat_requests(generation, holder, now);
  }
}

void ReclaimTracker::remove_member(Generation generation) {
  const auto node = holders_.extract(generation);
  if (node.empty()) return;
  for (const InodeId inode_id : node.mapped().inode_ids) {
    release_inode(inode_id);
  }
}

void ReclaimTracker::advance_time(TimePoint now) {
  start_grace_periods(now);
  end_grace_periods(now);
  send_queued_requests();
  for (auto& [generation, holder] : holders_) {
    update_holder(generation, holder, now);
  }
}

std::vector<InodeId> ReclaimTracker::list_reclaimable(size_t max_count) const {
  std::vector<InodeId> inode_ids;
  for (auto entry = last_skipped_
                        ? reclaimable_inodes_.upper_bound(*last_skipped_)
                        : reclaimable_inodes_.begin();
       entry != reclaimable_inodes_.end() && inode_ids.size() < max_count;
       ++entry) {
    inode_ids.push_back(entry->second);
  }
  return inode_ids;
}

void ReclaimTracker::skip_inodes(std::span<const InodeId> inode_ids) {
  for (const InodeId inode_id : inode_ids) {
    if (const auto inode = inodes_.find(inode_id); inode != inodes_.end())
      last_skipped_.emplace(inode->second.unlink_time, inode_id);
  }
}

bool ReclaimTracker::has_pending_inode(TimePoint time) const {
  if (!pending_inodes_.empty() && pending_inodes_.begin()->first <= time) {
    return true;
  }
  for (const auto& [generation, holder] : holders_) {
    if (holder.unsent_unlink_time <= time) return true;
    for (const Request& request : holder.recent_requests) {
      if (request.unlink_time <= time) return true;
    }
  }
  return false;
}

std::optional<absl::btree_set<InodeId>> ReclaimTracker::list_held_inodes(
    TimePoint time) const {
  absl::btree_set<InodeId> inode_ids;
  size_t visited_count = 0;
  for (const auto& [generation, holder] : holders_) {
    visited_count += holder.inode_ids.size();
    if (visited_count > kMaxRequestInodeCount) return std::nullopt;
    for (const InodeId inode_id : holder.inode_ids) {
      if (inodes_.at(inode_id).unlink_time <= time) inode_ids.insert(inode_id);
    }
  }
  return inode_ids;
}

bool ReclaimTracker::confirm_holders(
    const absl::btree_set<InodeId>& inode_ids,
    absl::FunctionRef<bool(Generation)> is_exempt, TimePoint time,
    TimePoint now) {
  const auto is_selected = [&](InodeId id) { return inode_ids.contains(id); };
  bool is_confirmed = true;
  for (auto& [generation, holder] : holders_) {
    if (holder.confirmed_time >= time || is_exempt(generation) ||
        std::ranges::none_of(holder.inode_ids, is_selected)) {
      continue;
    }
    is_confirmed = false;
    if (holder.answered_sequence < holder.check_sequence ||
        !sessions_.has_active_session(generation)) {
      continue;
    }
    repeat_requests(generation, holder, now);
    holder.check_sequence =
        sessions_.get_notices(generation).get_last_sequence();
    holder.check_time = now;
  }
  return is_confirmed;
}

bool ReclaimTracker::is_waiting_for(Generation generation) const {
  return holders_.contains(generation) ||
         (!grace_inodes_.empty() && !sessions_.has_active_session(generation));
}

void ReclaimTracker::start_grace_periods(TimePoint now) {
  std::erase_if(settling_inodes_, [&](const SettlingInode& settling) {
    if (!is_settled(settling.barrier)) return false;
    const Duration grace_period =
        settling.inode.is_replaced ? kReplacedGracePeriod : kGracePeriod;
    grace_inodes_.emplace(now + grace_period, settling.inode.inode_id);
    return true;
  });
}

void ReclaimTracker::end_grace_periods(TimePoint now) {
  if (sessions_.has_member_without_session()) return;
  for (size_t count = 0; count < kMaxRequestInodeCount;
       count += kPrefetchCount) {
    absl::InlinedVector<InodeId, kPrefetchCount> inode_ids;
    auto entry = grace_inodes_.begin();
    for (; entry != grace_inodes_.end() && entry->first <= now &&
           inode_ids.size() < kPrefetchCount;
         ++entry) {
      inode_ids.push_back(entry->second);
      sessions_.prefetch_inode(entry->second);
    }
    if (inode_ids.empty()) return;
    prefetch_inodes(inode_ids);
    grace_inodes_.erase(grace_inodes_.begin(), entry);
    for (const InodeId inode_id : inode_ids) queue_requests(inode_id, now);
  }
}

void ReclaimTracker::queue_requests(InodeId inode_id, TimePoint now) {
  const HolderList holders = sessions_.take_inode_holders(inode_id);
  Inode& inode = inodes_.at(inode_id);
  inode.is_requested = true;
  inode.holder_count = holders.size();
  if (holders.empty()) {
    reclaimable_inodes_.emplace(inode.unlink_time, inode_id);
  } else {
    pending_inodes_.erase({inode.unlink_time, inode_id});
  }
  for (const Generation generation : holders) {
    Holder& holder = holders_[generation];
    if (holder.inode_ids.empty()) holder.repeat_time = now + kRepeatInterval;
    if (holder.unsent_inode_ids.empty()) unsent_members_.push_back(generation);
    holder.inode_ids.insert(inode_id);
    holder.unsent_inode_ids.push_back(inode_id);
    holder.unsent_unlink_time =
        std::min(holder.unsent_unlink_time, inode.unlink_time);
  }
}

void ReclaimTracker::send_queued_requests() {
  for (size_t count = 0; count < kMaxRequestCount && !unsent_members_.empty();
       ++count, unsent_members_.pop_front()) {
    const auto entry = holders_.find(unsent_members_.front());
    if (entry == holders_.end()) continue;
    auto& [generation, holder] = *entry;
    send_request(generation, std::exchange(holder.unsent_inode_ids, {}));
    holder.recent_requests.push_back(
        {.notice_sequence =
             sessions_.get_notices(generation).get_last_sequence(),
         .unlink_time = std::exchange(holder.unsent_unlink_time, kNoDeadline)});
  }
}

void ReclaimTracker::send_request(Generation generation,
                                  std::span<const InodeId> inode_ids) {
  if (inode_ids.empty()) return;
  proto::Notice notice;
  for (const InodeId inode_id : inode_ids) {
    notice.mutable_report_when_closed()->add_inode_ids(to_integer(inode_id));
  }
  sessions_.send_notice(generation, std::move(notice));
}

void ReclaimTracker::repeat_requests(Generation generation, Holder& holder,
                                     TimePoint now) {
  holder.repeat_time = now + kRepeatInterval;
  send_request(generation,
               std::vector(holder.inode_ids.begin(), holder.inode_ids.end()));
}

void ReclaimTracker::update_holder(Generation generation, Holder& holder,
                                   TimePoint now) {
  if (!sessions_.has_active_session(generation)) return;
  const NoticeQueue& notices = sessions_.get_notices(generation);
  for (Request& request : holder.recent_requests) {
    if (request.notice_sequence <= holder.answered_sequence) {
      request.report_deadline =
          std::min(request.report_deadline, now + kReportTimeout);
    }
  }
  std::erase_if(holder.recent_requests, [now](const Request& request) {
    return request.report_deadline <= now;
  });
  if (now >= holder.repeat_time && notices.is_empty()) {
    repeat_requests(generation, holder, now);
  }
}

void ReclaimTracker::release_inode(InodeId inode_id) {
  Inode& inode = inodes_.at(inode_id);
  if (--inode.holder_count > 0) return;
  pending_inodes_.emplace(inode.unlink_time, inode_id);
  reclaimable_inodes_.emplace(inode.unlink_time, inode_id);
}

}  // namespace arenafs::metadata_server
