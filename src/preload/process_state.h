#pragma once

#include "preload/mount_table.h"

namespace arenafs::preload {

// An O_PATH descriptor from which open(2) needs no path walk.
struct CachedDirectory {
  PrivateDescriptor descriptor;
  uint64_t last_use_index = 0;
  // Of the threads that use the descriptor without the lock.
  std::atomic<uint32_t> user_count = 0;
};

// Everything that the library keeps between calls.
struct ProcessState {
  void release_directories();
  // For a change of the root directory, a namespace or the process.
  void release_resources();

  MountTable mounts;
  // Of calls on other file systems. The mounts are read again at zero.
  uint32_t remaining_call_count = 0;
  uint64_t use_count = 0;
  std::array<CachedDirectory, PrivateDescriptor::kMaxCount - 1> directories;
};

// Gives access to the ProcessState, or fails after a short wait. It therefore
// fails in a signal handler that has interrupted the library. Do not block
// while it is held.
class StateLock {
 public:
  StateLock();
  StateLock(const StateLock&) = delete;
  StateLock& operator=(const StateLock&) = delete;
  ~StateLock();

  // Null after a failure.
  ProcessState* get_state() const { return state_; }

 private:
  ProcessState* state_ = nullptr;
};

// Returns zero if the caller must neither change the state nor use its
// descriptors: in a child of vfork(2) or of a raw clone(2), for example.
pid_t get_verified_process_id();

// Calls release_resources(). If it cannot, the library serves no more calls.
void reset_process_state();

}  // namespace arenafs::preload
