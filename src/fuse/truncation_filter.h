#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <utility>
#include <variant>

#include "base/identifiers.h"
#include "base/lru_cache.h"
#include "base/units.h"

namespace arenafs::fuse {

// After a failed asynchronous direct write, the kernel truncates the file to
// its cached size, which destroys what other members have written above it.
// That SETATTR equals the one of ftruncate(2). But only a program's truncation
// follows a GETXATTR for security.capability, so this class records those.
class TruncationFilter {
 public:
  // Call them for each writable handle that bypasses the page cache or gets
  // O_DIRECT, and for the last handle of an inode. Only such inodes can have a
  // rollback.
  void add_inode(InodeId inode_id) { direct_inode_ids_.insert(inode_id); }
  void remove_inode(InodeId inode_id) { direct_inode_ids_.erase(inode_id); }
  bool has_inode(InodeId inode_id) const {
    return direct_inode_ids_.contains(inode_id);
  }

  // Call it for each GETXATTR of security.capability.
  void record_check(InodeId inode_id, pid_t thread_id) {
    checks_.insert({inode_id, thread_id}, {}, /*heap_size=*/0);
  }
  // Call it for each change that can follow such a request. Returns whether one
  // has preceded it.
  bool consume_check(InodeId inode_id, pid_t thread_id) {
    const bool has_check = checks_.find({inode_id, thread_id}) != nullptr;
    checks_.erase({inode_id, thread_id});
    return has_check;
  }

 private:
  friend class StateTransfer;

  absl::flat_hash_set<InodeId> direct_inode_ids_;
  // Covers all inodes, because one can get its first such handle between
  // the two requests of a truncation.
  LruCache<std::pair<InodeId, pid_t>, std::monostate> checks_{4 * kMiB};
};

}  // namespace arenafs::fuse
