#pragma once

#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace arenafs::metadata_server {

// Alternates between threads that read the state without the lock, and the task
// that changes it. A waiting writer precedes new readers, and the readers that
// have waited for it precede its next change.
class StateReaders {
 public:
  // Each reader can take a thread.
  static constexpr uint64_t kMaxReaderCount = 16;

  explicit StateReaders(Runtime& runtime) : runtime_(runtime) {}

  // Calls `begin` under the lock, and then `read` as in
  // Runtime::run_in_parallel(), for the duration that `begin` has returned. The
  // state does not change from then until the caller next suspends.
  Task<void> read_state(absl::FunctionRef<Duration()> begin,
                        absl::FunctionRef<void()> read);

  // Completes when no other thread reads the state. The caller may then change
  // the state until it suspends.
  Task<void> wait_for_readers();
  bool has_readers() const { return reader_count_ > 0; }

 private:
  Runtime& runtime_;
  Semaphore threads_{runtime_, kMaxReaderCount};
  size_t reader_count_ = 0;
  size_t waiting_writer_count_ = 0;
  Condition readers_finished_{runtime_};
  Condition writers_finished_{runtime_};
};

}  // namespace arenafs::metadata_server
