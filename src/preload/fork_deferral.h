// Keeps a copy of the process from inheriting a descriptor or a mapping that
// the library has not recorded yet. Only the forking thread waits, because it
// can hold a lock that the other thread needs. No function takes a lock.
#pragma once

#include "preload/system_calls.h"

namespace arenafs::preload {

// Call it once, before the library serves calls.
bool initialize_fork_deferrals();

// Call them before a fork, and after it in the parent. The first one waits for
// the active ForkDeferrals, for about 3 s at most. They keep errno.
void begin_fork();
void end_fork();
bool is_fork_pending();

// Call it in a child with its own memory.
void close_inherited_sockets();

// Delays forks and signal handlers. The library obtains a descriptor or a
// shared mapping only while one is active.
class ForkDeferral {
 public:
  ForkDeferral();
  ForkDeferral(const ForkDeferral&) = delete;
  ~ForkDeferral();

  // False if a fork was pending at the construction or at resume_deferral().
  bool is_active() const { return is_active_; }

  // These require is_active() after the construction.
  // A descriptor that a child closes, also after suspend_deferral().
  PrivateDescriptor& get_socket() const;
  // For a request that can block, and that yields no descriptor.
  void suspend_deferral();
  bool resume_deferral();

 private:
  const SignalDeferral signal_deferral_;
  size_t slot_index_ = SIZE_MAX;
  bool is_active_ = false;
};

}  // namespace arenafs::preload
