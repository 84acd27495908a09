#pragma once

#include <memory>
#include <string>

#include "net/credentials.h"
#include "runtime/runtime.h"

namespace arenafs {

// Follows the counters of the failed reads of one role, for /health.
class ReadFailureTracker {
 public:
  // Spawns a task, which can outlive the tracker.
  ReadFailureTracker(Runtime& runtime, Role role);

  // Returns an empty string unless a read has failed recently. Call it from a
  // task of the runtime.
  std::string get_health_error() const;

 private:
  struct State;

  static Task<void> run_sampler(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
};

}  // namespace arenafs
