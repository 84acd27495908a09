#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/identifiers.h"
#include "base/result.h"
#include "protocol/metadata.pb.h"
#include "runtime/synchronization.h"

namespace arenafs::metadata_server {

class LeaderTerm;

// The kernel reports a file's last close asynchronously, so the store can still
// have a lock that close(2) has ended. Before a member refuses a lock, it has
// the holders confirm that they have committed every such release. See
// journal/lock-release-check.md.
class LockReleaseChecks {
 public:
  explicit LockReleaseChecks(LeaderTerm& term) : term_(term) {}

  // Completes when `lock` has no conflict, or one whose holder has confirmed
  // since the call began. Also when a holder has not answered by `deadline`, or
  // has not answered an earlier check.
  Task<Result<void>> check_holders(Generation generation,
                                   const proto::FileLock& lock,
                                   TimePoint deadline);
  void confirm_check(Generation holder, const proto::ReleaseCheck& check);

 private:
  LeaderTerm& term_;
  absl::flat_hash_set<uint64_t> pending_ids_;
  absl::flat_hash_set<Generation> unresponsive_holders_;
};

}  // namespace arenafs::metadata_server
