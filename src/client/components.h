#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/client.h"
#include "client/open_inode.h"

namespace arenafs {

// The parts of a Client, in dependency order, and the steps that several of its
// operations share.
struct ClientComponents {
  ClientComponents(Runtime& process_runtime, const Config& config,
                   const Credentials& credentials);

  // kFenced if a fence has ended `handle`.
  Result<void> check_generation(const FileHandle& handle) const;
  // Begins a foreground operation, unless a fence has ended `handle`.
  Result<Operation> begin_operation(const FileHandle& handle) const;
  // The same, unless an earlier write through `handle` has failed or been lost.
  Result<Operation> begin_write(const FileHandle& handle) const;
  // The same for a change that only frees space, which a write's failure for
  // lack of space or quota does not prevent.
  Result<Operation> begin_deallocation(const FileHandle& handle) const;

  // Commits this client's pending writes to `inode_id`, if any. Can extend
  // `operation`, as FileWriter::flush() does.
  Task<Result<void>> commit_pending_writes(Operation& operation,
                                           InodeId inode_id);
  // Returns current attributes that include this client's uncommitted writes.
  Task<Result<proto::Attributes>> read_attributes(Operation operation,
                                                  InodeId inode_id);
  // Starts to remove `lock`, after the file's pending writes are committed. A
  // suspension only delays it. The result is final once the inode has no
  // pending unlock.
  std::shared_ptr<const Result<void>> start_unlock(
      const std::shared_ptr<OpenInode>& inode, proto::FileLock lock);
  // Removes the locks that belong to `handle`.
  void unlock_handle(const FileHandle& handle);

  // Includes the state that the FUSE layer keeps for each handle.
  uint64_t estimate_open_file_memory() const;
  // kTooManyOpenFiles unless there is memory for another handle.
  Result<void> check_open_file_limit() const;
  // Gives the buffers and caches what the open files leave of `memory_limit`.
  // Call it after each change of `handles`.
  void divide_memory();

  Runtime& runtime;
  TimerConfig timers;
  const uint64_t memory_limit;
  const bool has_automatic_memory_limit;
  // See Client.
  uint64_t extra_cache_size = 0;
  uint64_t shared_cache_size = 0;
  // The part of `memory_limit` that divide_memory() has last divided, and what
  // it has given to the data caches, apart from the chunks' borrowed memory.
  uint64_t divided_size = 0;
  uint64_t data_cache_size = 0;
  LeaderChannel leader;
  Membership membership;
  MetadataClient metadata;
  FailureReporter failures;
  Session session;
  LostWriteTable losses;
  ArrayClient array;
  Allocator allocator;
  ChunkCache chunks;
  ExtentReader extents;
  Compactor compactor;
  MemoryBudget write_budget;
  ReadaheadBudget readahead_budget;
  WriterContext writer_context;
  ReaderContext reader_context;
  OpenInodeTable inodes;
  // Also notified when a handle leaves `flock_handles`.
  Condition unlock_completed;
  // The handles with an attempt to take a flock(2) lock in progress.
  absl::flat_hash_set<const FileHandle*> flock_handles;
  // Lock waits take at most 7/8 of the requests that the leader admits from one
  // member. Each lasts at most kMaxServerWait, so they take turns.
  static constexpr uint64_t kMaxLockWaitCount = 3584;
  Semaphore lock_waits{runtime, kMaxLockWaitCount};
  absl::flat_hash_map<FileHandle*, std::unique_ptr<FileHandle>> handles;
};

}  // namespace arenafs
