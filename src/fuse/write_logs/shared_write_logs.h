#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "client/client.h"
#include "shared_cache/write_log_layout.h"

namespace arenafs::fuse {

// The daemon's side of shared_cache/write_log_layout.h. It never waits for a
// process. A refusal sends the write to the kernel, whose request then waits or
// fails as usual. A grant needs the write lease, so none outlasts a takeover.
class SharedWriteLogs {
 public:
  // The thread that asks for a grant.
  struct Grantee {
    pid_t thread_id = 0;
    uid_t uid = 0;
    bool clears_privileges = false;
  };

  SharedWriteLogs(Runtime& runtime, Client& client)
      : runtime_(runtime), client_(client) {}

  // Call it once the mount has its device number.
  void start();
  // Call it before the reply to a writable open. A dead daemon with the same
  // device number can have left a buffer open for the same inode ID.
  Task<void> wait_for_earlier_grants();

  Result<void> create_log(pid_t thread_id,
                          shared_cache::WriteLogCreation& creation);
  // Completes `grant`. No wait lies between `check_handle` and the grant.
  Task<Result<void>> open_buffer(FileHandle& handle, Grantee grantee,
                                 std::function<Result<void>()> check_handle,
                                 shared_cache::WriteGrant& grant);

 private:
  class Log;

  // Discards the least recently used log, if it has no grant.
  bool evict_log();
  // Ends the expired grants of `log`, and frees its memory when it is idle.
  Task<void> watch_log(uint64_t token, std::shared_ptr<Log> log);

  Runtime& runtime_;
  Client& client_;
  TimePoint earlier_grant_expiry_ = TimePoint::min();
  absl::flat_hash_map<uint64_t, std::shared_ptr<Log>> logs_;
};

}  // namespace arenafs::fuse
