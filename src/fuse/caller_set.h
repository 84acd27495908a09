#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include "system/system_runtime.h"

namespace arenafs::fuse {

// The threads that have received the size or the pages of one file.
//
// Two steps of the kernel combine pages with a size that can change in between.
// A read takes a reference to a page and then reads the size, without sleeping.
// A thread that has lowered the size then zeroes and drops the pages above it.
class CallerSet {
 public:
  explicit CallerSet(SystemRuntime& runtime) : runtime_(runtime) {}

  // Ignores zero, the ID in a writeback request.
  void add_thread(pid_t thread_id);
  // Completes once each thread has been outside those steps, or `is_cancelled`
  // returns true.
  Task<void> wait_for_progress(std::function<bool()> is_cancelled);

 private:
  friend class StateTransfer;

  SystemRuntime& runtime_;
  absl::flat_hash_set<pid_t> thread_ids_;
  // At this size, the threads that have exited are removed.
  size_t pruning_size_ = 0;
};

}  // namespace arenafs::fuse
