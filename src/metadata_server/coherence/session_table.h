#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <deque>
#include <mutex>
#include <span>

#include "base/result.h"
#include "metadata/effects.h"
#include "metadata_server/coherence/barrier.h"
#include "metadata_server/coherence/holder_index.h"
#include "metadata_server/coherence/notice_queue.h"
#include "metadata_server/keyed_condition.h"

namespace arenafs::metadata_server {

// The first two limits apply separately to leased keys and revealed inodes.
struct SessionLimits {
  size_t max_keys_per_session = 1024 * 1024;
  // Above this total, a session overflows if it exceeds an equal share.
  size_t max_total_keys = 8 * 1024 * 1024;
  uint64_t max_notice_bytes = 8 * kMiB;
  size_t max_open_inode_count = 1024 * 1024;
};

// Lets the total grow with the memory of the replica. See size_limit.h.
SessionLimits compute_session_limits(size_t max_keys_per_session,
                                     uint64_t state_size_limit);

// The cache sessions of one term: what each member caches and may have open,
// its cache lease, and its notices.
//
// A session is started by StartSession, and becomes active with the first
// request that names it. Only that request proves that the StartSession was not
// a delayed one from an earlier term. A session that has ended grants nothing,
// but its keys stay tracked until its cache lease expires or it is replaced.
//
// While no member is added or removed, any thread may call is_current(),
// lease_key(), has_key_holder(), release_keys(), reveal_inode(), is_revealed(),
// reveal_speculatively(), has_spare_capacity() and
// get_notices().get_last_sequence().
class SessionTable {
 public:
  SessionTable(Scheduler& scheduler, Duration cache_lease,
               SessionLimits limits = {});

  // Membership.

  void add_member(Generation generation);
  // Ends the session, and no longer counts the member as lacking one.
  void fence_member(Generation generation);
  // Requires that the member serves nothing from its cache.
  void remove_member(Generation generation);

  // Sessions.

  // Settles the recalls of the previous session. kFailedPrecondition unless
  // `session_id` ascends. Requires a member that is not fenced.
  Result<void> start_session(Generation generation, uint64_t session_id,
                             std::span<const uint64_t> open_inode_ids);
  // Returns true if this call made the session active.
  bool activate_session(Generation generation, uint64_t session_id);
  bool is_current(Generation generation, uint64_t session_id) const;
  bool has_active_session(Generation generation) const;
  bool has_member_without_session() const { return !sessionless_.empty(); }
  // Requires an active session.
  void renew_cache_lease(Generation generation);

  // Notices.

  // Does nothing unless the member has an active session.
  void send_notice(Generation generation, proto::Notice notice);
  // Sends `notice`. Returns true if the member may use its cache now: the
  // caller must then pass a barrier to add_pending_recall().
  bool send_recall(Generation generation, proto::Notice notice);
  // Holds `barrier` until the last recall is acknowledged, or until the cache
  // lease as it stands now has expired.
  void add_pending_recall(Generation generation, BarrierPointer barrier);
  // kInvalidArgument if `sequence` was never sent. Requires an active session.
  Result<void> acknowledge_notices(Generation generation, uint64_t sequence);
  // Empty unless the member has an active session.
  const NoticeQueue& get_notices(Generation generation) const;
  // Completes after a new notice, the end of the session, or `deadline`.
  Task<void> wait_for_notice(Generation generation, TimePoint deadline) {
    return notice_sent_.wait_for_key(generation, deadline);
  }

  // Tracking. After an overflow, expire_leases() ends the session.

  // Shortens a following take_key_holders() or take_inode_holders().
  void prefetch_key(const KeyDigest& key) const {
    leased_keys_.prefetch_key(key);
  }
  void prefetch_inode(InodeId inode_id) const {
    revealed_inodes_.prefetch_key(inode_id);
  }
  // Returns whether the key is leased, which requires an active session.
  bool lease_key(Generation generation, const KeyDigest& key);
  bool has_key_holder(const KeyDigest& key) const {
    return !leased_keys_.get_holders(key).empty();
  }
  // Requires that the member no longer caches `keys`. Does nothing unless the
  // session is current, and `sequence` is above that of its earlier calls.
  void release_keys(Generation generation, uint64_t session_id,
                    uint64_t sequence, std::span<const KeyDigest> keys);
  HolderList take_key_holders(const KeyDigest& key) {
    return leased_keys_.take_holders(key);
  }
  // Returns the holders of `key` whose cache lease has not expired.
  HolderList list_cache_holders(const KeyDigest& key) const;
  void reveal_inode(Generation generation, InodeId inode_id);
  // As reveal_inode(), until forget_unused_inodes(). Returns false if the inode
  // is already revealed in this way. Requires an active session.
  bool reveal_speculatively(Generation generation, InodeId inode_id);
  // See Poll.unused_inode_ids. Requires an active session.
  void forget_unused_inodes(Generation generation,
                            uint64_t acknowledged_sequence,
                            std::span<const uint64_t> inode_ids);
  // Whether the session is below half of its limits. Prefetch stops there, so
  // that it cannot cause an overflow.
  bool has_spare_capacity(Generation generation) const;
  // Every inode counts as revealed to the member between these calls, unless
  // its session ends. See StartSession.has_unlisted_creates.
  void begin_unlisted_creates(Generation generation);
  void end_unlisted_creates(Generation generation);
  bool is_revealed(Generation generation, InodeId inode_id) const;
  // Returns the members with an active session whose kernel can have the inode.
  HolderList list_inode_holders(InodeId inode_id) const;
  bool has_cache_lease(Generation generation) const {
    return scheduler_.get_time() < sessions_.at(generation).cache_expiry;
  }
  HolderList take_inode_holders(InodeId inode_id);

  // Settles the recalls whose cache lease has expired.
  void expire_leases();
  // Settles every recall and wakes every waiter, at the end of the term.
  void abandon_sessions();

 private:
  enum class State { kEnded, kStarted, kActive };

  struct PendingRecall {
    uint64_t sequence = 0;
    TimePoint expiry;
    BarrierPointer barrier;
  };

  struct Session {
    std::atomic<State> state = State::kEnded;
    // `session_id` while the state is kActive, and zero otherwise.
    std::atomic<uint64_t> active_id = 0;
    uint64_t session_id = 0;
    std::atomic<size_t> open_inode_count = 0;
    // Whether it is in `unlisted_creators_`, which other threads must not read.
    std::atomic<bool> has_unlisted_creates = false;
    // The resource of which it has too much, or null.
    std::atomic<const char*> overflow = nullptr;
    // Orders release_keys() with itself and with the end of the session, and
    // reveal_speculatively() with itself.
    std::mutex update_mutex;
    uint64_t last_update_sequence = 0;
    TimePoint cache_expiry = TimePoint::min();
    NoticeQueue notices;
    // Sequences and expiries both ascend.
    std::deque<PendingRecall> pending_recalls;
  };

  static void settle_recalls(Session& session, uint64_t sequence,
                             TimePoint time);

  Session* find_session(Generation generation);
  const Session* find_session(Generation generation) const;
  void end_session(Generation generation);
  void end_overflowed_session(Generation generation, std::string_view resource);
  void record_overflow(Session& session, const char* resource);
  void end_overflowed_sessions();
  void drop_cache_state(Generation generation);
  bool exceeds_limits(size_t key_count, size_t total_key_count) const;

  Scheduler& scheduler_;
  Duration cache_lease_;
  SessionLimits limits_;
  absl::node_hash_map<Generation, Session> sessions_;
  // Live members without an active session.
  absl::btree_set<Generation> sessionless_;
  // Members with pending recalls, or with tracked keys of an ended session.
  absl::btree_set<Generation> expiring_;
  absl::btree_set<Generation> unlisted_creators_;
  HolderIndex leased_keys_;
  HolderIndex revealed_inodes_;
  HolderIndex speculative_inodes_;
  KeyedCondition<Generation> notice_sent_;
  NoticeQueue empty_notices_;
  std::atomic<bool> has_overflow_ = false;
};

}  // namespace arenafs::metadata_server
