#include "metadata_server/coherence/session_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/counter.h"
#include "metadata_server/clock_drift.h"

namespace arenafs::metadata_server {
namespace {

// No acknowledgement reaches this sequence.
constexpr uint64_t kMaxSequence = std::numeric_limits<uint64_t>::max();

HolderList merge_holders(HolderList first, const HolderList& second) {
  if (second.empty()) return first;
  HolderList holders;
  std::ranges::set_union(first, second, std::back_inserter(holders));
  return holders;
}

}  // namespace

SessionLimits compute_session_limits(size_t max_keys_per_session,
                                     uint64_t state_size_limit) {
  // Both indexes then take at most about an eighth of the state's memory.
  constexpr uint64_t kStateBytesPerKey = 512;
  SessionLimits limits{.max_keys_per_session = max_keys_per_session};
  limits.max_total_keys = std::max<size_t>(
      limits.max_total_keys, state_size_limit / kStateBytesPerKey);
  return limits;
}

SessionTable::SessionTable(Scheduler& scheduler, Duration cache_lease,
                           SessionLimits limits)
    : scheduler_(scheduler),
      cache_lease_(cache_lease),
      limits_(limits),
      notice_sent_(scheduler) {}

void SessionTable::add_member(Generation generation) {
  sessions_.try_emplace(generation);
  sessionless_.insert(generation);
}

void SessionTable::fence_member(Generation generation) {
  end_session(generation);
  sessionless_.erase(generation);
}

void SessionTable::remove_member(Generation generation) {
  if (!sessions_.contains(generation)) return;
  fence_member(generation);
  drop_cache_state(generation);
  expiring_.erase(generation);
  sessions_.erase(generation);
}

Result<void> SessionTable::start_session(
    Generation generation, uint64_t session_id,
    std::span<const uint64_t> open_inode_ids) {
  Session& session = sessions_.at(generation);
  if (session_id <= session.session_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "session_id={} is not above the last session_id={}",
                      session_id, session.session_id);
  }
  if (open_inode_ids.size() > limits_.max_open_inode_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "open_inode_ids has {} elements, above the limit of {}",
                      open_inode_ids.size(), limits_.max_open_inode_count);
  }
  end_session(generation);
  drop_cache_state(generation);
  session.session_id = session_id;
  session.open_inode_count = open_inode_ids.size();
  session.overflow = nullptr;
  session.cache_expiry = TimePoint::min();
  session.state = State::kStarted;
  for (const uint64_t inode_id : open_inode_ids) {
    revealed_inodes_.add_holder(InodeId{inode_id}, generation);
  }
  return {};
}

bool SessionTable::activate_session(Generation generation,
                                    uint64_t session_id) {
  Session* session = find_session(generation);
  if (session == nullptr || session->state != State::kStarted ||
      session->session_id != session_id) {
    return false;
  }
  session->state = State::kActive;
  session->active_id = session_id;
  sessionless_.erase(generation);
  return true;
}

bool SessionTable::is_current(Generation generation,
                              uint64_t session_id) const {
  const Session* session = find_session(generation);
  return session != nullptr && session_id != 0 &&
         session->active_id == session_id;
}

bool SessionTable::has_active_session(Generation generation) const {
  const Session* session = find_session(generation);
  return session != nullptr && session->state == State::kActive;
}

void SessionTable::renew_cache_lease(Generation generation) {
  sessions_.at(generation).cache_expiry =
      scheduler_.get_time() + add_drift_margin(cache_lease_);
}

void SessionTable::send_notice(Generation generation, proto::Notice notice) {
  Session* session = find_session(generation);
  if (session == nullptr || session->state != State::kActive) return;
  session->notices.push_notice(std::move(notice));
  notice_sent_.notify_key(generation);
  if (session->notices.get_byte_count() > limits_.max_notice_bytes) {
    end_overflowed_session(generation, "notices");
  }
}

bool SessionTable::send_recall(Generation generation, proto::Notice notice) {
  send_notice(generation, std::move(notice));
  return scheduler_.get_time() < sessions_.at(generation).cache_expiry;
}

void SessionTable::add_pending_recall(Generation generation,
                                      BarrierPointer barrier) {
  Session& session = sessions_.at(generation);
  barrier->increment_count();
  session.pending_recalls.push_back(
      {.sequence = session.state == State::kActive
                       ? session.notices.get_last_sequence()
                       : kMaxSequence,
       .expiry = session.cache_expiry,
       .barrier = std::move(barrier)});
  expiring_.insert(generation);
}

Result<void> SessionTable::acknowledge_notices(Generation generation,
                                               uint64_t sequence) {
  Session& session = sessions_.at(generation);
  if (sequence > session.notices.get_last_sequence()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "acknowledged_sequence={} is above the last sequence={}",
                      sequence, session.notices.get_last_sequence());
  }
  session.notices.acknowledge_notices(sequence);
  settle_recalls(session, sequence, TimePoint::min());
  return {};
}

const NoticeQueue& SessionTable::get_notices(Generation generation) const {
  const Session* session = find_session(generation);
  return session == nullptr ? empty_notices_ : session->notices;
}

bool SessionTable::lease_key(Generation generation, const KeyDigest& key) {
  Session* session = find_session(generation);
  if (session == nullptr || session->state != State::kActive) return false;
  const size_t key_count = leased_keys_.add_holder(key, generation);
  if (exceeds_limits(key_count, leased_keys_.get_pair_count())) {
    record_overflow(*session, "leased keys");
    return false;
  }
  return true;
}

void SessionTable::release_keys(Generation generation, uint64_t session_id,
                                uint64_t sequence,
                                std::span<const KeyDigest> keys) {
  Session* session = find_session(generation);
  if (session == nullptr) return;
  const std::scoped_lock lock(session->update_mutex);
  if (!is_current(generation, session_id) ||
      sequence <= session->last_update_sequence) {
    return;
  }
  session->last_update_sequence = sequence;
  for (const KeyDigest& key : keys) leased_keys_.remove_pair(key, generation);
}

HolderList SessionTable::list_cache_holders(const KeyDigest& key) const {
  HolderList holders;
  for (const Generation generation : leased_keys_.get_holders(key)) {
    if (scheduler_.get_time() < sessions_.at(generation).cache_expiry) {
      holders.push_back(generation);
    }
  }
  return holders;
}

void SessionTable::reveal_inode(Generation generation, InodeId inode_id) {
  Session* session = find_session(generation);
  if (session == nullptr || session->state == State::kEnded) return;
  const size_t key_count = revealed_inodes_.add_holder(inode_id, generation);
  // The open inodes are exempt: the next session would list them again.
  const size_t open_count = session->open_inode_count;
  if (key_count > open_count &&
      exceeds_limits(key_count - open_count,
                     revealed_inodes_.get_pair_count())) {
    record_overflow(*session, "revealed inodes");
  }
}

bool SessionTable::reveal_speculatively(Generation generation,
                                        InodeId inode_id) {
  const std::scoped_lock lock(sessions_.at(generation).update_mutex);
  if (speculative_inodes_.has_holder(inode_id, generation)) return false;
  speculative_inodes_.add_holder(inode_id, generation);
  return true;
}

void SessionTable::forget_unused_inodes(Generation generation,
                                        uint64_t acknowledged_sequence,
                                        std::span<const uint64_t> inode_ids) {
  // Since a delayed poll was sent, take_inode_holders() can have allowed a
  // second speculative result.
  if (acknowledged_sequence <
      get_notices(generation).get_acknowledged_sequence()) {
    return;
  }
  for (const uint64_t inode_id : inode_ids) {
    speculative_inodes_.remove_pair(InodeId{inode_id}, generation);
  }
}

bool SessionTable::has_spare_capacity(Generation generation) const {
  const auto is_below_half = [&](const HolderIndex& index) {
    return !exceeds_limits(2 * index.get_key_count(generation),
                           2 * index.get_pair_count());
  };
  return is_below_half(leased_keys_) && is_below_half(speculative_inodes_);
}

void SessionTable::begin_unlisted_creates(Generation generation) {
  sessions_.at(generation).has_unlisted_creates = true;
  unlisted_creators_.insert(generation);
}

void SessionTable::end_unlisted_creates(Generation generation) {
  if (unlisted_creators_.erase(generation) > 0) {
    sessions_.at(generation).has_unlisted_creates = false;
  }
}

bool SessionTable::is_revealed(Generation generation, InodeId inode_id) const {
  if (revealed_inodes_.has_holder(inode_id, generation) ||
      speculative_inodes_.has_holder(inode_id, generation)) {
    return true;
  }
  const Session* session = find_session(generation);
  return session != nullptr && session->has_unlisted_creates;
}

HolderList SessionTable::list_inode_holders(InodeId inode_id) const {
  HolderList holders;
  for (const Generation generation :
       merge_holders(revealed_inodes_.get_holders(inode_id),
                     speculative_inodes_.get_holders(inode_id))) {
    if (has_active_session(generation)) holders.push_back(generation);
  }
  return holders;
}

HolderList SessionTable::take_inode_holders(InodeId inode_id) {
  HolderList holders =
      merge_holders(revealed_inodes_.take_holders(inode_id),
                    speculative_inodes_.take_holders(inode_id));
  for (const Generation generation : unlisted_creators_) {
    if (std::ranges::find(holders, generation) == holders.end()) {
      holders.push_back(generation);
    }
  }
  return holders;
}

void SessionTable::expire_leases() {
  end_overflowed_sessions();
  const TimePoint now = scheduler_.get_time();
  for (auto iterator = expiring_.begin(); iterator != expiring_.end();) {
    Session& session = sessions_.at(*iterator);
    if (!session.pending_recalls.empty() &&
        session.pending_recalls.front().expiry <= now) {
      COUNT_EVENT("metadata_server.recall_expired");
    }
    settle_recalls(session, /*sequence=*/0, now);
    const bool is_ended = session.state == State::kEnded;
    const bool is_finished = is_ended ? session.cache_expiry <= now
                                      : session.pending_recalls.empty();
    if (is_ended && is_finished) drop_cache_state(*iterator);
    iterator = is_finished ? expiring_.erase(iterator) : std::next(iterator);
  }
}

void SessionTable::abandon_sessions() {
  for (const Generation generation : expiring_) {
    settle_recalls(sessions_.at(generation), kMaxSequence, kNoDeadline);
  }
  notice_sent_.notify_all();
}

void SessionTable::settle_recalls(Session& session, uint64_t sequence,
                                  TimePoint time) {
  std::deque<PendingRecall>& recalls = session.pending_recalls;
  while (!recalls.empty() && (recalls.front().sequence <= sequence ||
                              recalls.front().expiry <= time)) {
    recalls.front().barrier->decrement_count();
    recalls.pop_front();
  }
}

SessionTable::Session* SessionTable::find_session(Generation generation) {
  const auto entry = sessions_.find(generation);
  return entry == sessions_.end() ? nullptr : &entry->second;
}

const SessionTable::Session* SessionTable::find_session(
    Generation generation) const {
  const auto entry = sessions_.find(generation);
  return entry == sessions_.end() ? nullptr : &entry->second;
}

void SessionTable::end_session(Generation generation) {
  Session& session = sessions_.at(generation);
  session.state = State::kEnded;
  {
    const std::scoped_lock lock(session.update_mutex);
    session.active_id = 0;
    session.last_update_sequence = 0;
  }
  session.notices = {};
  revealed_inodes_.remove_holder(generation);
  speculative_inodes_.remove_holder(generation);
  end_unlisted_creates(generation);
  sessionless_.insert(generation);
  expiring_.insert(generation);
  notice_sent_.notify_key(generation);
}

void SessionTable::end_overflowed_session(Generation generation,
                                          std::string_view resource) {
  COUNT_EVENT("metadata_server.session_overflowed");
  spdlog::info("ending the session of generation={}: too many {}",
               to_integer(generation), resource);
  end_session(generation);
}

void SessionTable::record_overflow(Session& session, const char* resource) {
  session.overflow = resource;
  has_overflow_ = true;
}

void SessionTable::end_overflowed_sessions() {
  if (!has_overflow_.exchange(false)) return;
  absl::btree_set<Generation> generations;
  for (const auto& [generation, session] : sessions_) {
    if (session.overflow != nullptr && session.state != State::kEnded) {
      generations.insert(generation);
    }
  }
  for (const Generation generation : generations) {
    end_overflowed_session(generation,
                           sessions_.at(generation).overflow.load());
  }
}

void SessionTable::drop_cache_state(Generation generation) {
  settle_recalls(sessions_.at(generation), kMaxSequence, kNoDeadline);
  leased_keys_.remove_holder(generation);
}

bool SessionTable::exceeds_limits(size_t key_count,
                                  size_t total_key_count) const {
  return key_count > limits_.max_keys_per_session ||
         (total_key_count > limits_.max_total_keys &&
          key_count > limits_.max_total_keys / sessions_.size());
}

}  // namespace arenafs::metadata_server
