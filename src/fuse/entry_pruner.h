#pragma once

#include <future>

#include "fuse/own_mount.h"
#include "runtime/runtime.h"

namespace arenafs::fuse {

// Does the same as EntryPruner at once. Blocks, and needs a thread of its own.
void prune_entries(const MountLocation& mount);

// Makes the kernel drop the entries that nothing refers to. The FORGET of a
// directory is the only proof that no walk can start there any more.
class EntryPruner {
 public:
  explicit EntryPruner(Runtime& runtime) : runtime_(runtime) {}

  void set_mount(MountLocation mount) { mount_ = std::move(mount); }
  // Prunes in the background after enough requests that this might have saved.
  void count_request(bool is_avoidable);

 private:
  Task<void> run_pruning();
  void start_thread();

  Runtime& runtime_;
  MountLocation mount_;
  uint64_t avoidable_count_ = 0;
  bool has_new_request_ = false;
  bool is_running_ = false;
  std::future<void> completion_;
};

}  // namespace arenafs::fuse
