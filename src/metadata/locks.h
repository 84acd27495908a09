// Record locks and flock(2) locks.
#pragma once

#include <cstddef>
#include <vector>

#include "metadata/context.h"
#include "metadata/state_machine.h"

namespace arenafs::metadata {

inline auto get_inode_locks(const State& state, InodeId inode_id) {
  return state.locks.get_range({inode_id}, {inode_id, Generation{kMaxUint64}});
}

inline auto get_member_locks(const State& state, Generation generation,
                             InodeId inode_id) {
  return state.locks.get_range(
      {inode_id, generation},
      {inode_id, generation, kMaxUint64, true, kMaxUint64});
}

proto::FileLock describe_lock(const LockKey& key, const LockRow& row);

// kInvalidArgument for an unknown type or an inverted range.
Result<void> check_lock_request(const proto::FileLock& lock);

enum class ConflictScope { kOwner, kMember };

// Returns the first lock that conflicts with `lock` of each other owner or
// member, up to `max_count`. It skips the locks outside the range of `lock`.
std::vector<LockConflict> list_lock_conflicts(
    const State& state, Generation generation, const proto::FileLock& lock,
    size_t max_count, ConflictScope scope = ConflictScope::kOwner);

// Whether the member holds the inode's exclusive page lease.
bool has_page_lease(const State& state, Generation generation,
                    InodeId inode_id);

// Removes the locks of one member on one inode, and returns their number.
size_t release_locks(Context& context, Generation generation, InodeId inode_id);

}  // namespace arenafs::metadata
