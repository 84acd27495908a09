#include "metadata_server/write_lease_queue.h"

#include <algorithm>

#include "metadata_server/clock_drift.h"

namespace arenafs::metadata_server {
namespace {

auto find_position(auto& positions, Generation generation) {
  return std::find_if(positions.begin(), positions.end(),
                      [generation](const auto& position) {
                        return position.generation == generation;
                      });
}

}  // namespace

void WriteLeaseQueue::add_request(InodeId inode_id, Generation generation,
                                  bool may_revoke) {
  std::vector<Position>& positions = queues_[inode_id].positions;
  const auto position = find_position(positions, generation);
  if (position == positions.end()) {
    positions.push_back({.generation = generation,
                         .request_count = 1,
                         .may_revoke = may_revoke});
  } else {
    position->may_revoke |= may_revoke;
    position->erases_data = false;
    ++position->request_count;
  }
}

void WriteLeaseQueue::remove_request(InodeId inode_id, Generation generation,
                                     bool will_retry, TimePoint now) {
  std::vector<Position>& positions = queues_.at(inode_id).positions;
  const auto position = find_position(positions, generation);
  position->expiry = now + kRetryTimeout;
  if (--position->request_count > 0 || will_retry) return;
  positions.erase(position);
  if (positions.empty()) queues_.erase(inode_id);
}

bool WriteLeaseQueue::is_first(InodeId inode_id, Generation generation) const {
  return queues_.at(inode_id).positions.front().generation == generation;
}

void WriteLeaseQueue::record_erasure(InodeId inode_id, Generation generation) {
  find_position(queues_.at(inode_id).positions, generation)->erases_data = true;
}

bool WriteLeaseQueue::has_erasure(InodeId inode_id) const {
  const auto entry = queues_.find(inode_id);
  return entry != queues_.end() &&
         std::ranges::any_of(entry->second.positions, &Position::erases_data);
}

bool WriteLeaseQueue::escalate_request(InodeId inode_id, Generation generation,
                                       Duration delay, TimePoint now) {
  Position& position =
      *find_position(queues_.at(inode_id).positions, generation);
  if (!position.escalation_time) position.escalation_time = now + delay;
  const bool is_due = now >= *position.escalation_time;
  position.may_revoke |= is_due;
  return is_due;
}

WriteLeaseQueue::Action WriteLeaseQueue::get_next_action(
    InodeId inode_id, const metadata::WriteLease& lease, TimePoint now) {
  const auto entry = queues_.find(inode_id);
  if (entry == queues_.end()) return Action::kNone;
  auto& [positions, handover] = entry->second;
  if (positions.size() == 1 && positions[0].generation == lease.generation) {
    handover.reset();
    return Action::kNone;
  }
  if (const auto node = suspended_handovers_.extract(inode_id)) {
    handover = node.mapped().handover;
    handover->start_time += now - node.mapped().suspension_time;
  }
  if (!handover.has_value() || handover->epoch != lease.epoch) {
    handover = {.epoch = lease.epoch,
                .first_notice_time = now,
                .start_time = now,
                .next_notice_time = now};
  }
  if (handover->is_revoked) return Action::kNone;
  const bool may_revoke =
      std::ranges::any_of(positions, [&](const Position& position) {
        return position.may_revoke && position.generation != lease.generation;
      });
  if (may_revoke && health_.get_healthy_duration(handover->start_time, now) >=
                        add_drift_margin(handover_timeout_)) {
    handover->is_revoked = true;
    return Action::kRevoke;
  }
  if (now < handover->next_notice_time) return Action::kNone;
  handover->next_notice_time =
      now + std::clamp(now - handover->start_time, kMinRepeatInterval,
                       kMaxRepeatInterval);
  return Action::kSendHandover;
}

void WriteLeaseQueue::restart_handover(InodeId inode_id, TimePoint now) {
  const auto entry = queues_.find(inode_id);
  if (entry != queues_.end() && entry->second.handover.has_value()) {
    entry->second.handover->start_time = now;
  }
}

void WriteLeaseQueue::extend_handover(InodeId inode_id, TimePoint now) {
  const auto entry = queues_.find(inode_id);
  if (entry == queues_.end()) return;
  std::optional<Handover>& handover = entry->second.handover;
  if (handover.has_value() && now - handover->first_notice_time <
                                  kMaxExtensionFactor * handover_timeout_) {
    handover->start_time = now;
  }
}

std::vector<InodeId> WriteLeaseQueue::remove_expired(TimePoint now) {
  const auto is_expired = [now](const Position& position) {
    return position.request_count == 0 && position.expiry <= now;
  };
  std::erase_if(suspended_handovers_, [now](const auto& entry) {
    return now - entry.second.suspension_time >= kSuspensionTimeout;
  });
  std::vector<InodeId> inode_ids;
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    std::vector<Position>& positions = entry->second.positions;
    if (std::erase_if(positions, is_expired) > 0) {
      inode_ids.push_back(entry->first);
    }
    const std::optional<Handover>& handover = entry->second.handover;
    if (positions.empty() && handover.has_value()) {
      suspended_handovers_[entry->first] = {*handover, now};
    }
    entry = positions.empty() ? queues_.erase(entry) : std::next(entry);
  }
  return inode_ids;
}

std::vector<InodeId> WriteLeaseQueue::list_inodes() const {
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(queues_.size());
  for (const auto& [inode_id, queue] : queues_) inode_ids.push_back(inode_id);
  return inode_ids;
}

}  // namespace arenafs::metadata_server
