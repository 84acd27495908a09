// An exclusive page lease is a record lock at an offset that no program
// reaches.
#pragma once

#include "base/identifiers.h"
#include "protocol/types.pb.h"

namespace arenafs {

inline constexpr uint64_t kPageLeaseOffset = (uint64_t{1} << 63) + 2;

inline proto::FileLock make_page_lease(InodeId inode_id,
                                       proto::FileLock::Type type) {
  proto::FileLock lock;
  lock.set_inode_id(to_integer(inode_id));
  lock.set_type(type);
  lock.set_first_offset(kPageLeaseOffset);
  lock.set_last_offset(kPageLeaseOffset);
  return lock;
}

inline bool is_page_lease_request(const proto::FileLock& lock) {
  return lock.first_offset() == kPageLeaseOffset &&
         lock.type() != proto::FileLock::UNLOCKED;
}

}  // namespace arenafs
