#pragma once

#include <string>

#include "raft/replica_context.h"

namespace arenafs::raft {

// Reads the snapshot and the log of a running replica back from its disk.
// Otherwise damage would show only at a restart, which all replicas can share.
class FileVerifier {
 public:
  explicit FileVerifier(ReplicaContext& context)
      : context_(context), requested_(context.runtime) {}

  // Calls during a verification share one further verification. `log_index` is
  // positive and identifies the request.
  void request_verification(uint64_t log_index);
  // Returns that of the earliest request that is not finished, or zero.
  uint64_t get_pending_index() const {
    return running_index_ != 0 ? running_index_ : requested_index_;
  }
  // Empty unless the last verification found damage.
  const std::string& get_health_error() const { return problem_; }

  // Never completes.
  Task<void> run_verification_loop();

 private:
  Task<Result<void>> verify_snapshot();
  Task<Result<void>> verify_log();
  // Leaves most of the disk and the CPU to the log.
  Task<void> pause_after_step(TimePoint start_time);

  ReplicaContext& context_;
  Condition requested_;
  // The earliest requests of the next and of the running verification, or zero.
  uint64_t requested_index_ = 0;
  uint64_t running_index_ = 0;
  std::string problem_;
};

}  // namespace arenafs::raft
