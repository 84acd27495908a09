#include "metadata/locks.h"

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
                                              size_t max_count) {
  std::vector<LockConflict> conflicts;
  if (lock.type() == proto::FileLock::UNLOCKED) return conflicts;
  const bool is_exclusive = lock.type() == proto::FileLock::EXCLUSIVE;
  for (const auto& [key, row] :
       get_inode_locks(state, InodeId{lock.inode_id()})) {
    const bool is_same_owner =
        key.generation == generation && key.owner == lock.owner();
    const bool overlaps = key.first_offset <= lock.last_offset() &&
                          lock.first_offset() <= row.last_offset;
    if (key.is_flock == lock.is_flock() && !is_same_owner && overlaps &&
        (is_exclusive || row.is_exclusive)) {
      conflicts.push_back({key.generation, describe_lock(key, row)});
      if (conflicts.size() == max_count) break;
    }
  }
  return conflicts;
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
