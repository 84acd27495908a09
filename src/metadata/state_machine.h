// The replicated state of the file system: namespace, extents, space, members,
// write leases and locks. Deterministic: no I/O, clock or randomness. Nothing
// here is thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/result.h"
#include "metadata/command.pb.h"
#include "metadata/effects.h"
#include "metadata/replay_verifier.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata {

inline constexpr size_t kEntropySize = 16;
inline constexpr int kMaxReclaimInodeCount = 1024;
// Increases with each release that adds a command or a field of one, or changes
// the effect of a command.
inline constexpr uint32_t kRulesVersion = 8;

// kNotSupported if the command comes from a later version. Its application
// would make this state diverge from that of the proposer.
Result<void> check_rules_version(std::string_view serialized_command);

// The tables. See state.h.
struct State;

struct CommandOutcome {
  Result<proto::MetadataResponse> result;
  Effects effects;
};

struct QueryOutcome {
  // Without `notice_sequence` and the `is_*_leased` fields.
  Result<proto::QueryResult> result;
  // The keys on which the result depends, also for an error.
  CacheKeyList read_keys;
};

struct MemberIdentity {
  Generation generation{};
  // The principal.
  std::string name;
  uint32_t role = 0;
};

struct WriteLease {
  Generation generation{};
  LeaseEpoch epoch{};
};

struct LockConflict {
  Generation generation{};
  proto::FileLock lock;
};

// Space that cannot be granted now but may become free.
struct PendingSpace {
  uint64_t revoked_grant_count = 0;
  uint64_t unlinked_inode_count = 0;
  // Unreferenced bytes in arenas with an open or revoked grant.
  uint64_t granted_free_bytes = 0;

  bool is_empty() const {
    return revoked_grant_count == 0 && unlinked_inode_count == 0 &&
           granted_free_bytes == 0;
  }
};

class StateMachine {
 public:
  // The state before the first command.
  StateMachine();
  // For SnapshotLoader (snapshot.h).
  explicit StateMachine(std::shared_ptr<State> state);
  StateMachine(StateMachine&&) = default;
  StateMachine& operator=(StateMachine&&) = default;

  // Validates and applies `command`, whatever its contents. Requires
  // log_index > get_applied_index(); gaps are allowed. A rejected command
  // changes only its sender's retry state. A mutation of a generation that is
  // not live is kFenced.
  CommandOutcome apply_command(uint64_t log_index,
                               const proto::Command& command);

  // Fails once a command has proved that its proposer had another state. No
  // further command may be applied then.
  Result<void> check_replay() const { return replay_verifier_.get_result(); }

  // The log index of the last command.
  uint64_t get_applied_index() const;
  bool is_initialized() const;

  // Answers any kind of query. Ignores `generation` (except as the owner in
  // TestLock), `session_id`, `is_open` and `wait`.
  QueryOutcome run_query(const proto::Query& query) const;

  // Members. Lists ascend by generation.

  // Returns null unless `generation` is live. Valid until the next command.
  const std::string* find_live_member_name(Generation generation) const;
  std::vector<MemberIdentity> list_live_members() const;
  // Fenced generations that await ReleaseMember.
  std::vector<Generation> list_unreleased_members() const;
  // Resolves a zero generation to the latest of the name. kNotFound for an
  // unknown name, or a generation that is later or belongs to another name.
  Result<proto::FenceProgress> get_fence_progress(
      const proto::FenceMember& request) const;

  // Inodes.

  std::optional<WriteLease> find_write_lease(InodeId inode_id) const;
  // Returns one lock of another owner that conflicts with `lock` per member.
  std::vector<LockConflict> list_lock_conflicts(
      Generation generation, const proto::FileLock& lock) const;
  // Returns up to `max_count` inodes without links above `after_id`, ascending.
  std::vector<InodeId> list_unlinked_inodes(InodeId after_id,
                                            size_t max_count) const;
  // Whether the inode has no links and is not completely reclaimed.
  bool is_unlinked(InodeId inode_id) const;
  // Returns one absolute path of the inode, or nothing if it has no links.
  std::optional<std::string> find_path(InodeId inode_id) const;

  // Space.

  std::optional<proto::Lun> find_lun(LunId lun_id) const;
  // Returns the complete state at get_applied_index(). A grant lists only its
  // uncommitted ranges, which can exceed kMaxGrantRangeCount.
  proto::LunChanges get_lun_state(LunId lun_id) const;
  // Whether a fence or a revocation awaits the LUN's ConfirmLun.
  bool needs_confirmation(LunId lun_id) const;
  std::vector<GrantId> list_open_grants(Generation generation) const;
  PendingSpace get_pending_space() const;

  // Administration.

  // Leaves `leader` and `term` unset, and reports no member as SUSPENDED.
  proto::ClusterStatus get_status() const;
  proto::EventList list_events(const proto::ListEvents& request = {}) const;

  // Returns one message per violated invariant. Scans the whole state.
  std::vector<std::string> check_invariants() const;

  // For snapshots (snapshot.h) and for code that reads the tables directly.
  std::shared_ptr<const State> get_state() const { return state_; }

 private:
  std::shared_ptr<State> state_;
  ReplayVerifier replay_verifier_;
};

}  // namespace arenafs::metadata
