#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/identifiers.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// The threads whose last reply can have changed the kernel's size of a file
// that was not open. Such a thread then truncates the pages to that size, under
// no lock, so it must have done that before the file gets any.
class ResizingThreads {
 public:
  explicit ResizingThreads(SystemRuntime& runtime) : runtime_(runtime) {}

  void add_thread(pid_t thread_id, InodeId inode_id);
  // Call it for a later request of the thread.
  void remove_thread(pid_t thread_id) { inode_ids_.erase(thread_id); }
  bool has_threads(InodeId inode_id) const;
  // Waits for the threads that are truncating, and removes all of `inode_id`.
  // The kernel must discard the replies that it has not begun to apply. Returns
  // false at `deadline`.
  Task<bool> wait_for_threads(InodeId inode_id, TimePoint deadline);

 private:
  friend class StateTransfer;

  SystemRuntime& runtime_;
  absl::flat_hash_map<pid_t, InodeId> inode_ids_;
  // At this size, the threads that have exited are removed.
  size_t pruning_size_ = 0;
};

}  // namespace arenafs::fuse
