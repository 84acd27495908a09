#include "metadata/locks.h"

#include "protocol/page_lease.h"

namespace arenafs::metadata {

proto::FileLock describe_lock(const LockKey& key, const LockRow& row) {
  proto::FileLock lock;
  lock.set_inode_id(to_integer(key.inode_id));
  lock.set_owner(key.owner);
  lock.set_is_flock(key.is_flock);
  lock.set_type(row.is_exclusive ? proto::FileLock::EXCLUSIVE
                                 : proto::FileLock::SHARED);
  lock.set_first_offset(key.first_offset);
  lock.set_last_offset(row.last_offset);
  lock.set_pid(row.pid);
  lock.set_pid_namespace_id(row.pid_namespace_id);
  return lock;
}

Result<void> check_lock_request(const proto::FileLock& lock) {
  if (proto::FileLock::Type_IsValid(lock.type()) &&
      lock.first_offset() <= lock.last_offset()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "lock type={} first_offset={} last_offset={} is invalid",
                    static_cast<int>(lock.type()), lock.first_offset(),
                    lock.last_offset());
}

std::vector<LockConflict> list_lock_conflicts(const State& state,
                                              Generation generation,
                                              const proto::FileLock& lock,
                                              size_t max_count,
                                              ConflictScope scope) {
  std::vector<LockConflict> conflicts;
  if (lock.type() == proto::FileLock::UNLOCKED) return conflicts;
  const bool is_exclusive = lock.type() == proto::FileLock::EXCLUSIVE;
  const InodeId inode_id{lock.inode_id()};
  const auto& rows = state.locks.get_rows();
  for (auto next = rows.lower_bound({inode_id});
       next != rows.end() && next->first.inode_id == inode_id &&
       conflicts.size() < max_count;) {
    LockKey owner_key = next->first;
    const bool is_same_owner =
        owner_key.generation == generation && owner_key.owner == lock.owner();
    if (owner_key.is_flock == lock.is_flock() && !is_same_owner) {
      // The locks of one owner are disjoint, so only one can span an offset.
      owner_key.first_offset = lock.first_offset();
      auto entry = rows.upper_bound(owner_key);
      if (entry != next) --entry;
      owner_key.first_offset = lock.last_offset();
      for (; entry != rows.end() && entry->first <= owner_key; ++entry) {
        const auto& [key, row] = *entry;
        if (row.last_offset >= lock.first_offset() &&
            (is_exclusive || row.is_exclusive)) {
          conflicts.push_back({key.generation, describe_lock(key, row)});
          if (scope == ConflictScope::kMember) {
            owner_key.owner = kMaxUint64;
            owner_key.is_flock = true;
          }
          break;
        }
      }
    }
    owner_key.first_offset = kMaxUint64;
    next = rows.upper_bound(owner_key);
  }
  return conflicts;
}

bool has_page_lease(const State& state, Generation generation,
                    InodeId inode_id) {
  return state.locks.find_row({.inode_id = inode_id,
                               .generation = generation,
                               .first_offset = kPageLeaseOffset}) != nullptr;
}

size_t release_locks(Context& context, Generation generation,
                     InodeId inode_id) {
  context.state.indexes.locked_inodes.erase({generation, inode_id});
  context.effects.released_lock_inode_ids.push_back(inode_id);
  return context.state.locks.erase_range(
      {inode_id, generation},
      {inode_id, generation, kMaxUint64, true, kMaxUint64});
}

}  // namespace arenafs::metadata
