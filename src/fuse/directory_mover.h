#pragma once

#include <mutex>

#include "fuse/directory_tracker.h"
#include "fuse/entry_cache.h"
#include "fuse/lock_barrier.h"

namespace arenafs::fuse {

// Moves each displaced node to the location of its directory.
//
// A thread of the daemon looks up the new name, and the reply names the node.
// The kernel then moves its entry, with the working directories, locks and
// mounts in it (d_splice_alias).
class DirectoryMover {
 public:
  using Location = NodeTable::Location;

  DirectoryMover(Runtime& runtime, Client& client, NodeTable& nodes,
                 DirectoryTracker& tracker, EntryCache& entry_cache,
                 LockBarrier& barrier);

  // Returns the directory for a LOOKUP of `location` by a thread of the daemon,
  // or zero. The reply does not depend on the store, so every move completes.
  InodeId find_target(const Location& location) const;
  // The same for move_secondary_node(). Returns the node, or zero.
  fuse_ino_t find_secondary_node(const Location& location) const;

  // Whether a LOOKUP by `thread_id` must fail with ENOMEM, on which the kernel
  // changes no entry.
  bool is_probing(pid_t thread_id) const;

  // Moves an untracked node into `parent`. The tracked one has the name, so
  // getcwd(2) in `node` gives ENOENT afterwards.
  Task<Result<void>> move_secondary_node(fuse_ino_t node, fuse_ino_t parent);

 private:
  Task<void> run_moves();
  Task<Result<void>> move_node(fuse_ino_t node);
  // Gives the kernel the directory at `target`, and returns its node.
  Task<Result<fuse_ino_t>> put_directory(InodeId directory_id, Location target);
  // Moves the tracked `node` away from `source`, unless it was removed.
  Task<Result<void>> move_occupant(fuse_ino_t node, Location source);
  // As put_directory(), but the kernel drops any other directory at `target`.
  Task<Result<fuse_ino_t>> look_up_target(InodeId directory_id,
                                          Location target);

  // Completes when no earlier lookup can still add an entry at `location`.
  Task<Result<void>> wait_for_lookup(Location location);
  // Looks up the name in the kernel. kNotSupported if the daemon has no access.
  Task<Result<void>> look_up_location(Location location);

  Runtime& runtime_;
  Client& client_;
  NodeTable& nodes_;
  DirectoryTracker& tracker_;
  EntryCache& entry_cache_;
  LockBarrier& barrier_;
  // From before the current move located its directories.
  uint64_t start_sequence_ = 0;
  Location target_;
  InodeId target_id_{};
  // Each of these waits for the next one to leave a name.
  std::vector<fuse_ino_t> moving_nodes_;
  absl::flat_hash_map<Location, fuse_ino_t> secondary_targets_;
  Semaphore secondary_permits_{runtime_, 1};
  // The threads of wait_for_lookup() add and remove themselves.
  mutable std::mutex probe_mutex_;
  absl::flat_hash_set<pid_t> probing_thread_ids_;
};

}  // namespace arenafs::fuse
