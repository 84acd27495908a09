#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <shared_mutex>
#include <span>

#include "metadata/effects.h"
#include "metadata_server/coherence/barrier.h"
#include "metadata_server/coherence/hot_key_detector.h"
#include "metadata_server/coherence/session_table.h"

namespace arenafs::metadata_server {

// Decides what each reply must wait for, so that none reveals a mutation while
// a member can still serve the old value from its cache.
//
// Any thread may call has_barrier(), is_hot() and lease_key().
class CacheCoherence {
 public:
  // `inherited_members` may hold cache leases from earlier terms. Every barrier
  // includes the term's initial one, which settles when each of them is
  // synchronized, or after one cache lease.
  CacheCoherence(Scheduler& scheduler, SessionTable& sessions,
                 Duration cache_lease,
                 std::span<const Generation> inherited_members);

  // Records that the member holds no cache lease from an earlier term.
  void mark_synchronized(Generation generation);

  // Recalls the keys that a command changed, and returns its barrier.
  BarrierPointer apply_changes(std::span<const metadata::CacheKey> changed_keys,
                               std::span<const metadata::CacheKey> read_keys);
  // Call it next with that `barrier`. Sends `change` to the members other than
  // `author` whose kernel can have the inode, and returns the new barrier.
  BarrierPointer send_inode_change(const metadata::InodeChange& change,
                                   Generation author, BarrierPointer barrier,
                                   std::span<const metadata::CacheKey> keys);
  // Recalls keys that a command is expected to change. That command inherits
  // the wait. No member leases them again until end_early_recalls(log_index).
  void recall_early(std::span<const metadata::CacheKey> keys,
                    uint64_t log_index);
  void end_early_recalls(uint64_t applied_index);
  // Returns the barrier of a reply that depends on `read_keys`.
  BarrierPointer get_barrier(std::span<const metadata::CacheKey> read_keys);
  // Returns whether get_barrier() would return a barrier.
  bool has_barrier(std::span<const KeyDigest> read_keys) const;
  // Returns whether `key` changes too often to be leased.
  bool is_hot(const KeyDigest& key) const {
    const std::shared_lock lock(mutex_);
    return is_hot_locked(key);
  }
  // Returns whether the member may cache `key`.
  bool lease_key(Generation generation, const KeyDigest& key);

  // Settles whatever waited for an expired lease, and frees settled barriers.
  void expire_leases();
  // Settles every barrier. Their waiters must check that the term continues.
  void abandon_barriers();

 private:
  using BarrierList = absl::InlinedVector<BarrierPointer, 4>;

  // Requires `mutex_`.
  bool is_hot_locked(const KeyDigest& key) const {
    return hot_keys_.has_key(key) &&
           hot_keys_.is_hot(key, scheduler_.get_time());
  }
  bool is_leasable(const KeyDigest& key) const;
  void collect_barriers(std::span<const KeyDigest> keys,
                        BarrierList& barriers) const;
  BarrierPointer combine_barriers(const BarrierList& barriers);
  BarrierPointer recall_keys(std::span<const metadata::CacheKey> keys,
                             std::span<const KeyDigest> digests);
  void set_key_barriers(std::span<const KeyDigest> keys,
                        const BarrierPointer& barrier);
  void settle_initial_barrier();

  Scheduler& scheduler_;
  SessionTable& sessions_;
  // Other threads read `hot_keys_`, `changing_keys_` and the barriers under it.
  mutable std::shared_mutex mutex_;
  HotKeyDetector hot_keys_;
  absl::flat_hash_map<KeyDigest, BarrierPointer> key_barriers_;
  // The keys of early recalls, and the same with their ascending log indexes.
  absl::flat_hash_set<KeyDigest> changing_keys_;
  std::deque<std::pair<uint64_t, KeyDigest>> early_recalls_;
  absl::flat_hash_set<Generation> unsynchronized_members_;
  TimePoint inherited_lease_expiry_;
  // Null once it is settled.
  BarrierPointer initial_barrier_;
};

}  // namespace arenafs::metadata_server
