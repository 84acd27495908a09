#include "metadata_server/coherence/cache_coherence.h"

#include <algorithm>
#include <map>

#include "base/counter.h"
#include "metadata_server/clock_drift.h"

namespace arenafs::metadata_server {

using metadata::CacheKey;

CacheCoherence::CacheCoherence(Scheduler& scheduler, SessionTable& sessions,
                               Duration cache_lease,
                               std::span<const Generation> inherited_members)
    : scheduler_(scheduler),
      sessions_(sessions),
      unsynchronized_members_(inherited_members.begin(),
                              inherited_members.end()),
      inherited_lease_expiry_(scheduler.get_time() +
                              add_drift_margin(cache_lease)) {
  if (inherited_members.empty()) return;
  initial_barrier_ = std::make_shared<Barrier>(scheduler);
  initial_barrier_->increment_count();
}

void CacheCoherence::mark_synchronized(Generation generation) {
  unsynchronized_members_.erase(generation);
  if (unsynchronized_members_.empty()) settle_initial_barrier();
}

BarrierPointer CacheCoherence::apply_changes(
    std::span<const CacheKey> changed_keys,
    std::span<const CacheKey> read_keys) {
  const KeyDigestList changed = compute_digests(changed_keys);
  for (const KeyDigest& key : changed) sessions_.prefetch_key(key);
  BarrierList barriers;
  collect_barriers(changed, barriers);
  collect_barriers(compute_digests(read_keys), barriers);
  if (std::ranges::count(read_keys, metadata::make_wildcard_key()) > 0) {
    std::vector<KeyDigest> all_keys;
    for (const auto& [key, barrier] : key_barriers_) all_keys.push_back(key);
    collect_barriers(all_keys, barriers);
  }
  if (BarrierPointer recalls = recall_keys(changed_keys, changed)) {
    barriers.push_back(std::move(recalls));
  }
  BarrierPointer barrier = combine_barriers(barriers);
  if (barrier != nullptr) set_key_barriers(changed, barrier);
  return barrier;
}

BarrierPointer CacheCoherence::send_inode_change(
    const metadata::InodeChange& change, Generation author,
    BarrierPointer barrier, std::span<const CacheKey> keys) {
  BarrierPointer notices;
  for (const Generation member :
       sessions_.list_inode_holders(change.inode_id)) {
    // A member with an open file keeps its cache lease.
    if (member == author ||
        (!change.owner && !sessions_.has_cache_lease(member))) {
      continue;
    }
    proto::Notice notice;
    proto::Notice::InodeChange& message = *notice.mutable_apply_change();
    message.set_inode_id(to_integer(change.inode_id));
    if (change.size) message.set_size(*change.size);
    if (change.owner) {
      message.set_uid(change.owner->first);
      message.set_gid(change.owner->second);
    }
    COUNT_EVENT("metadata_server.inode_change_sent");
    if (!sessions_.send_recall(member, std::move(notice))) continue;
    if (notices == nullptr) notices = std::make_shared<Barrier>(scheduler_);
    sessions_.add_pending_recall(member, notices);
  }
  if (is_settled(notices)) return barrier;
  if (!is_settled(barrier)) barrier->add_dependent(notices);
  // A member can need the other keys to apply the change.
  for (const CacheKey& key : keys) {
    if (key.inode_id != change.inode_id) continue;
    const KeyDigest digest(key);
    set_key_barriers({&digest, 1}, notices);
  }
  return notices;
}

void CacheCoherence::recall_early(std::span<const CacheKey> keys,
                                  uint64_t log_index) {
  // One at a time, so that a wrong guess delays no reader of another key.
  for (const CacheKey& key : keys) {
    const KeyDigest digest(key);
    if (!sessions_.has_key_holder(digest)) continue;
    {
      const std::scoped_lock lock(mutex_);
      changing_keys_.insert(digest);
    }
    early_recalls_.emplace_back(log_index, digest);
    apply_changes({&key, 1}, {});
  }
}

void CacheCoherence::end_early_recalls(uint64_t applied_index) {
  while (!early_recalls_.empty() &&
         early_recalls_.front().first <= applied_index) {
    const std::scoped_lock lock(mutex_);
    changing_keys_.erase(early_recalls_.front().second);
    early_recalls_.pop_front();
  }
}

BarrierPointer CacheCoherence::get_barrier(
    std::span<const CacheKey> read_keys) {
  BarrierList barriers;
  collect_barriers(compute_digests(read_keys), barriers);
  return combine_barriers(barriers);
}

bool CacheCoherence::has_barrier(std::span<const KeyDigest> read_keys) const {
  const std::shared_lock lock(mutex_);
  return !is_settled(initial_barrier_) ||
         std::ranges::any_of(read_keys, [this](const KeyDigest& key) {
           const auto entry = key_barriers_.find(key);
           return entry != key_barriers_.end() && !is_settled(entry->second);
         });
}

bool CacheCoherence::lease_key(Generation generation, const KeyDigest& key) {
  return is_leasable(key) && sessions_.lease_key(generation, key);
}

bool CacheCoherence::is_leasable(const KeyDigest& key) const {
  const std::shared_lock lock(mutex_);
  return !changing_keys_.contains(key) && !is_hot_locked(key);
}

void CacheCoherence::expire_leases() {
  const TimePoint now = scheduler_.get_time();
  if (initial_barrier_ != nullptr && now >= inherited_lease_expiry_) {
    COUNT_EVENT("metadata_server.inherited_leases_expired");
    settle_initial_barrier();
  }
  sessions_.expire_leases();
  const std::scoped_lock lock(mutex_);
  hot_keys_.remove_expired(now);
  absl::erase_if(key_barriers_,
                 [](const auto& entry) { return is_settled(entry.second); });
  // Releases the capacity, to which the cost of the scan is proportional.
  if (key_barriers_.empty()) key_barriers_.clear();
}

void CacheCoherence::abandon_barriers() {
  settle_initial_barrier();
  sessions_.abandon_sessions();
}

void CacheCoherence::collect_barriers(std::span<const KeyDigest> keys,
                                      BarrierList& barriers) const {
  const auto add_barrier = [&barriers](const BarrierPointer& barrier) {
    if (is_settled(barrier)) return;
    if (std::find(barriers.begin(), barriers.end(), barrier) ==
        barriers.end()) {
      barriers.push_back(barrier);
    }
  };
  add_barrier(initial_barrier_);
  if (key_barriers_.empty()) return;
  for (const KeyDigest& key : keys) {
    const auto entry = key_barriers_.find(key);
    if (entry != key_barriers_.end()) add_barrier(entry->second);
  }
}

BarrierPointer CacheCoherence::combine_barriers(const BarrierList& barriers) {
  if (barriers.empty()) return nullptr;
  if (barriers.size() == 1) return barriers.front();
  auto combined = std::make_shared<Barrier>(scheduler_);
  for (const BarrierPointer& barrier : barriers) {
    barrier->add_dependent(combined);
  }
  return combined;
}

BarrierPointer CacheCoherence::recall_keys(std::span<const CacheKey> keys,
                                           std::span<const KeyDigest> digests) {
  std::map<Generation, proto::Notice> notices;
  for (size_t index = 0; index < keys.size(); ++index) {
    const CacheKey& key = keys[index];
    const KeyDigest& digest = digests[index];
    const HolderList holders = sessions_.take_key_holders(digest);
    if (holders.empty() && !hot_keys_.has_key(digest)) continue;
    const std::scoped_lock lock(mutex_);
    hot_keys_.record_change(digest, /*caused_recall=*/!holders.empty(),
                            scheduler_.get_time());
    for (const Generation generation : holders) {
      proto::CacheKey& recalled =
          *notices[generation].mutable_recall()->add_keys();
      recalled.set_inode_id(to_integer(key.inode_id));
      recalled.set_name(key.name);
    }
  }
  BarrierPointer barrier;
  for (auto& [generation, notice] : notices) {
    COUNT_EVENT("metadata_server.recall_sent");
    if (!sessions_.send_recall(generation, std::move(notice))) continue;
    if (barrier == nullptr) barrier = std::make_shared<Barrier>(scheduler_);
    sessions_.add_pending_recall(generation, barrier);
  }
  return barrier;
}

void CacheCoherence::set_key_barriers(std::span<const KeyDigest> keys,
                                      const BarrierPointer& barrier) {
  const std::scoped_lock lock(mutex_);
  for (const KeyDigest& key : keys) key_barriers_[key] = barrier;
}

void CacheCoherence::settle_initial_barrier() {
  const std::scoped_lock lock(mutex_);
  if (const BarrierPointer barrier = std::exchange(initial_barrier_, nullptr)) {
    barrier->decrement_count();
  }
}

}  // namespace arenafs::metadata_server
