#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/host_identity.h"
#include "runtime/network.h"
#include "runtime/scheduler.h"
#include "runtime/storage.h"

namespace arenafs {

// Everything that a role takes from its environment: tasks, clocks, randomness,
// the network and disks. Roles use nothing else, so that the same code runs on
// the operating system (src/system) and in a simulation (src/simulation). For a
// seed to reproduce a run, behaviour must not depend on pointer values or on
// the iteration order of a hash table.
//
// On the operating system, several threads run the tasks under one lock per
// process, and release it around system calls and bulk computation. Role code
// therefore needs no locks, and must not block or compute for long.
class Runtime : public Scheduler {
 public:
  // Nanoseconds since the Unix epoch, for timestamps only. It can jump.
  virtual int64_t get_wall_time_ns() const = 0;
  // Cryptographically secure on the operating system.
  virtual void fill_random(MutableByteSpan destination) = 0;
  virtual Network& get_network() = 0;
  virtual Storage& get_storage() = 0;
  // Identifies the host of a server that listens on `address` and has locked
  // `path`. A host is not identified if `address` cannot move to another one.
  virtual Task<Result<HostIdentity>> identify_host(std::string address,
                                                   std::string path) = 0;

  // Calls `function` on the current thread while other tasks may run on others,
  // so it may touch only data that no other task modifies. `byte_count` is the
  // amount of memory that it processes: for a large one, ready tasks are handed
  // to another thread first. `function` must outlive the task, so name it.
  virtual Task<void> run_unlocked(uint64_t byte_count,
                                  absl::FunctionRef<void()> function) = 0;
  // As run_unlocked(), for up to a few milliseconds of work that never blocks.
  // Under load, or if `expected_duration` exceeds the cost of a wake-up,
  // another thread calls `function`, while this one continues with other tasks.
  // Callers bound the number of such calls, because each can take a thread.
  virtual Task<void> run_in_parallel(Duration /*expected_duration*/,
                                     absl::FunctionRef<void()> function) {
    return run_unlocked(/*byte_count=*/0, function);
  }

  uint64_t get_random() {
    uint64_t value = 0;
    fill_random(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }
};

}  // namespace arenafs
