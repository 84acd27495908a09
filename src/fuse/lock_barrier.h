#pragma once

#include <functional>
#include <memory>

#include "base/units.h"
#include "fuse/node_table.h"
#include "fuse/own_mount.h"
#include "runtime/synchronization.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// Proves that the calls which held the kernel's lock of a directory have
// released it, by taking that lock in a system call on the daemon's mount.
class LockBarrier {
 public:
  enum class Mode {
    // Waits for mutations, which hold the lock from their lookups to their end.
    kShared,
    // Also waits for the lookups of names that the kernel does not have.
    kExclusive,
  };

  enum class Outcome {
    kPassed,
    // The lock is still held, possibly by the caller of the current request.
    kTimedOut,
    // The daemon cannot open the directory.
    kUnavailable,
  };

  explicit LockBarrier(SystemRuntime& runtime) : runtime_(runtime) {}

  void set_mount(MountLocation mount) { mount_ = std::move(mount); }
  const MountLocation& get_mount() const { return mount_; }
  // Ends all system calls. Requests must still be served.
  Task<void> stop();

  Task<Outcome> pass_lock(fuse_ino_t directory, Mode mode, Duration timeout);
  // Calls `function` on another thread, possibly after the timeout, with an
  // O_PATH descriptor of `directory`. kPassed if it returns true.
  Task<Outcome> run_in_directory(fuse_ino_t directory,
                                 std::function<bool(int)> function,
                                 Duration timeout);
  // Calls `function`, which uses the mount, on another thread. stop() waits for
  // it. Does nothing after stop(), when no request may be served any more.
  Task<void> run_system_calls(absl::FunctionRef<void()> function);

 private:
  friend class StateTransfer;

  static constexpr uint64_t kMaxThreadCount = 32;

  struct Attempt {
    Outcome outcome = Outcome::kTimedOut;
    TimePoint deadline;
    std::function<bool(int)> function;
  };

  Task<void> run_attempt(fuse_ino_t directory,
                         std::shared_ptr<Attempt> attempt);

  SystemRuntime& runtime_;
  MountLocation mount_;
  Semaphore thread_permits_{runtime_, kMaxThreadCount};
  Condition attempt_ended_{runtime_};
  uint64_t attempt_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace arenafs::fuse
