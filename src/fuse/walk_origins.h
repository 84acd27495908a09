#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include "fuse/attribute_cache.h"
#include "fuse/call_inspector.h"
#include "fuse/entry_pruner.h"
#include "fuse/timeout_tracker.h"

namespace arenafs::fuse {

// Makes cached attributes of directories safe through a pause of any length, by
// keeping one request in every system call.
//
// An origin is a directory at which a path walk can start or enter the mount:
// the root, a working directory, the directory of a descriptor, or the parent
// of a mount point. The attributes of an origin get no timeout, so each walk
// begins with a GETATTR. That request checks the cache lease, and whether the
// system call can add an origin. A process can duplicate a reference or mount
// onto it without a request, so a directory stays an origin until the kernel
// forgets it, and its ancestors are origins too. See journal/walk-origins.md.
class WalkOrigins {
 public:
  WalkOrigins(SystemRuntime& runtime, AttributeCache& cache,
              CallInspector& inspector, bool is_enabled);

  void set_mount(MountLocation mount) { pruner_.set_mount(std::move(mount)); }

  // False if system calls cannot be inspected.
  bool is_enabled() const { return !directories_.empty(); }

  // Call it before each reply that gives the kernel the directory `node`.
  void add_lookup(fuse_ino_t parent, fuse_ino_t node);
  void forget_node(fuse_ino_t node, uint64_t lookup_count);
  // Call it before a reply that gives a process a reference to `node`.
  void add_origin(fuse_ino_t node);
  // Call it before the kernel moves the directory `node` into `new_parent`.
  void prepare_move(fuse_ino_t node, fuse_ino_t new_parent);
  // A file handle can make any directory an origin without a request.
  void report_file_handle() { disable("a program uses file handles"); }

  // Call it at the start of each GETATTR of a directory. Afterwards the system
  // call of `thread_id` may use all attributes that the kernel has cached.
  Task<void> check_walk(fuse_ino_t node, pid_t thread_id);
  // Whether count_request() can replace check_walk() under a cache lease.
  bool is_uninspected_origin(fuse_ino_t node) const;
  void count_request(fuse_ino_t node) {
    pruner_.count_request(/*is_avoidable=*/node != FUSE_ROOT_ID);
  }
  // Returns whether the attributes of `node` may get a timeout now.
  bool is_cacheable(fuse_ino_t node) const;

 private:
  friend class StateTransfer;

  struct Directory {
    fuse_ino_t parent = 0;
    uint64_t lookup_count = 0;
    // The highest value of the calls that have searched it or a descendant.
    Retention retention = Retention::kNone;
    // These only decide whether inspections here are worth their cost.
    uint32_t inspection_count = 0;
    uint32_t unretained_child_count = 0;
    TimePoint child_lookup_time;
  };

  // A system call that can add origins, and may not have returned yet. With
  // Retention::kNone it is an access(2) with W_OK, which only suspends the
  // caching in snapshots, so that reject_write_test() gets a request.
  struct RetainingCall {
    uint64_t id = 0;
    SystemCall call;
    ProgressDetector progress;
  };

  bool is_origin(const Directory& directory) const;
  void remove_unretained_child(fuse_ino_t parent);
  // Returns whether a walk from `origin` can reach cached attributes next.
  bool prepare_inspection(Directory& origin);
  Task<void> inspect_caller(pid_t thread_id);
  Task<void> run_sampler();
  Task<void> sample_call(pid_t thread_id, RetainingCall retaining);
  // Ends the caching until the next mount.
  void disable(std::string_view reason);

  SystemRuntime& runtime_;
  AttributeCache& cache_;
  CallInspector& inspector_;
  EntryPruner pruner_{runtime_};
  // The directories that the kernel has. Empty if disabled.
  absl::flat_hash_map<fuse_ino_t, Directory> directories_;
  // Nothing is cached meanwhile, so these calls reveal each searched directory.
  absl::flat_hash_map<pid_t, RetainingCall> retaining_calls_;
  uint64_t last_call_id_ = 0;
  bool is_sampler_running_ = false;
};

}  // namespace arenafs::fuse
