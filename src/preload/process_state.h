#pragma once

#include <pthread.h>

#include "preload/mount_table.h"

namespace arenafs::preload {

// An O_PATH descriptor from which open(2) needs no path walk.
struct CachedDirectory {
  PrivateDescriptor descriptor;
  uint64_t last_use_index = 0;
};

// What the library keeps between calls. A process has several independent
// copies, so that its threads share no lock.
struct alignas(shared_cache::kCacheLineSize) ProcessState {
  // Counts a call of any file system. Returns whether there are mounts.
  bool discover_mounts();
  void release_directories();
  // For a change of the credentials, the root directory, a namespace or the
  // process.
  void release_resources();

  // Identifies the thread that has locked it, or is null.
  std::atomic<const void*> owner = nullptr;
  std::atomic<bool> needs_reset = false;
  // Of calls on other file systems. The mounts are read again at zero.
  uint32_t remaining_call_count = 0;
  int64_t refresh_time_ns = 0;
  // Of consecutive relative paths on other file systems, and of the next
  // relative paths that go to the kernel unchecked.
  uint32_t foreign_start_count = 0;
  uint32_t skipped_start_count = 0;
  uint64_t use_count = 0;
  std::array<CachedDirectory, 128> directories;
  MountTable mounts;
};

// Takes a ProcessState that no other call uses, if possible the one of the
// thread's last call. It never waits. A cancellation or a signal handler's
// longjmp(3), which run no destructor here, reset and release the state.
class StateLock {
 public:
  StateLock();
  StateLock(const StateLock&) = delete;
  StateLock& operator=(const StateLock&) = delete;
  ~StateLock();

  // From now on the state stays consistent, so such an end need not reset it.
  void end_changes() { is_changing_ = false; }
  // Null if all are in use, or if the library serves no calls.
  ProcessState* get_state() const { return state_; }

 private:
  bool try_take_state(ProcessState& state);
  static void abandon_state(void* argument);

  // It can also name a state just before its lock, and just after its unlock.
  ProcessState* volatile state_ = nullptr;
  volatile bool is_changing_ = true;
  _pthread_cleanup_buffer cleanup_buffer_;
};

// Returns zero if the caller must neither change a state nor use its
// descriptors: in a child of vfork(2) or of a raw clone(2), for example.
pid_t get_verified_process_id();

// Whether any state has the descriptor `number`. Keeps errno.
bool is_private_descriptor(int number);

// Detaches the block caches, and calls release_resources() of each state. For
// one that is in use, the end of that call does. Keeps errno.
void reset_process_state();

}  // namespace arenafs::preload
