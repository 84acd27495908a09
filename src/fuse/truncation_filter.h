#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <optional>
#include <utility>

#include "base/identifiers.h"
#include "base/lru_cache.h"
#include "base/units.h"

namespace arenafs::fuse {

// After a failed asynchronous direct write, the kernel truncates the file to
// its cached size, which destroys what other members have written above it.
// That SETATTR equals the one of ftruncate(2). But only a program's truncation
// follows a GETXATTR for security.capability, so this class counts those.
class TruncationFilter {
 public:
  // What a WRITE and a SETATTR tell about their caller.
  struct Source {
    uint64_t handle_id = 0;
    // Identifies the process's descriptor table.
    uint64_t lock_owner = 0;

    bool operator==(const Source&) const = default;
  };

  // Call them for each writable handle that bypasses the page cache or gets
  // O_DIRECT, and for the last handle of an inode. Only such inodes can have a
  // rollback.
  void add_inode(InodeId inode_id) { direct_inode_ids_.insert(inode_id); }
  void remove_inode(InodeId inode_id) { direct_inode_ids_.erase(inode_id); }
  bool has_inode(InodeId inode_id) const {
    return direct_inode_ids_.contains(inode_id);
  }

  // Call it for each GETXATTR of security.capability. Returns its ID.
  uint64_t record_check(InodeId inode_id, pid_t thread_id);
  // Call it for each other change by `thread_id` that can follow such a
  // request. Callers outside the PID namespace all have ID zero, so it keeps
  // their checks. The request must hold the inode's lock.
  void record_change(InodeId inode_id, pid_t thread_id);
  // Call it for each failed write. Its rollback has the same `source`.
  void record_failure(InodeId inode_id, pid_t thread_id, Source source);
  // Call it for each truncation. Returns false if the kernel has started it.
  bool consume_check(InodeId inode_id, pid_t thread_id, Source source);

  // The rest serves callers with ID zero, whose check can come from another
  // thread between a failure and its rollback.

  // `size` must have been read after record_check() returned `check_id`.
  void record_size(InodeId inode_id, uint64_t check_id, uint64_t size);
  // Returns a size that the file has had since the last check.
  std::optional<uint64_t> find_size(InodeId inode_id, pid_t thread_id) {
    return get_checks({inode_id, thread_id}).size;
  }
  // Returns nothing unless the rollback of a recorded failure can still arrive.
  std::optional<uint64_t> find_failure_id(InodeId inode_id);
  // Call it once that write has released the inode's lock.
  void remove_failure(InodeId inode_id, uint64_t failure_id);

 private:
  using Key = std::pair<InodeId, pid_t>;

  struct Failure {
    uint64_t id = 0;
    Source source;
  };

  struct Checks {
    uint64_t count = 0;
    uint64_t last_check_id = 0;
    std::optional<uint64_t> size;
    std::optional<Failure> failure;
  };

  Checks get_checks(const Key& key);
  void set_checks(const Key& key, const Checks& checks);

  absl::flat_hash_set<InodeId> direct_inode_ids_;
  // Covers all inodes, because one can get its first such handle between
  // the two requests of a truncation.
  LruCache<Key, Checks> checks_{4 * kMiB};
  uint64_t last_id_ = 0;
};

}  // namespace arenafs::fuse
