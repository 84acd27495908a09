#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <deque>
#include <vector>

#include "runtime/synchronization.h"
#include "system/system_runtime.h"

namespace arenafs::tree_sync {

// Makes blocking calls on threads that run no tasks, so that a stalled source
// does not stop the renewal of leases. Fast calls share a thread's wake-up, and
// slow ones run in parallel.
class SourceCalls {
 public:
  explicit SourceCalls(SystemRuntime& runtime) : runtime_(runtime) {}

  Task<void> run_call(absl::FunctionRef<void()> function);

 private:
  struct Call {
    absl::FunctionRef<void()> function;
    Condition completed;
  };

  void schedule_batches();
  Task<void> start_batches();
  Task<void> run_batch(std::vector<Call*> calls);

  SystemRuntime& runtime_;
  std::deque<Call*> queue_;
  size_t batch_size_ = 1;
  size_t running_batch_count_ = 0;
  bool is_start_scheduled_ = false;
};

}  // namespace arenafs::tree_sync
