#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "client/client.h"
#include "runtime/synchronization.h"

namespace arenafs::fuse {

// Confines shared-memory protocols, such as SQLite's WAL index, to one mount.
//
// Page leases make each file coherent, but order no store with an uncommitted
// write to another file. A process that keeps a shared lock on part of a page
// while it publishes stores under further locks needs that order. Its mount
// becomes the file's owner until its last close, and such nested locks fail on
// every other mount. So does LMDB's first lock. See
// journal/bug-sqlite-wal-across-mounts.md.
class MappingOwner {
 public:
  MappingOwner(Scheduler& scheduler, Client& client)
      : scheduler_(scheduler), client_(client) {}

  // Call it before `lock` releases or downgrades a range of a file whose pages
  // were written back.
  Task<Result<void>> claim_file(InodeId inode_id, proto::FileLock lock);
  // Call it after `lock` was granted. Returns kTooManyLocks if the caller must
  // undo it.
  Task<Result<void>> check_lock(InodeId inode_id, FileHandle* handle,
                                proto::FileLock lock);
  // Call it after each change of locks, also for the unlock of a close.
  void record_lock(InodeId inode_id, const proto::FileLock& lock);
  // Call it for the last handle of an inode.
  Task<void> remove_inode(InodeId inode_id);

 private:
  friend class StateTransfer;

  struct File {
    explicit File(Scheduler& scheduler) : claim_mutex(scheduler, 1) {}

    // The shared record locks that are shorter than a page, by their owner.
    absl::flat_hash_map<uint64_t, std::vector<proto::FileLock>> shared_locks;
    // Holds the lock that marks the owner, which ends with `generation`.
    FileHandle* handle = nullptr;
    Generation generation{};
    Semaphore claim_mutex;
    bool has_warned = false;
  };

  // Returns null unless the owner of `lock` has one of `shared_locks` outside
  // its range.
  std::shared_ptr<File> find_nested_file(InodeId inode_id,
                                         const proto::FileLock& lock) const;
  // kWouldBlock if another mount is the owner.
  Task<Result<void>> acquire_ownership(InodeId inode_id,
                                       std::shared_ptr<File> file);
  bool is_owner(const File& file) const;
  Task<void> close_handle(File& file);

  Scheduler& scheduler_;
  Client& client_;
  absl::flat_hash_map<InodeId, std::shared_ptr<File>> files_;
};

}  // namespace arenafs::fuse
