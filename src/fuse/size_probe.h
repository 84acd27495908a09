#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <vector>

#include "base/identifiers.h"
#include "base/result.h"
#include "fuse/own_mount.h"

namespace arenafs::fuse {

struct ProbedSize {
  uint64_t size = 0;
  // The probe's GETATTR returned the same size.
  bool is_current = false;
};

// Starts a detached thread that reads the kernel's cached size of an open
// inode of the daemon's own mount. With `should_refresh`, the thread first
// makes the kernel send GETATTR. It blocks until its requests are answered.
// Needs CAP_DAC_READ_SEARCH. It reaches a detached mount through a descriptor
// of one of `caller_ids`.
std::future<Result<ProbedSize>> start_size_probe(
    const MountLocation& mount, InodeId inode_id,
    const std::vector<pid_t>& caller_ids, bool should_refresh);

// Starts a detached thread that makes the kernel send a GETATTR under the
// inode's lock, and so while no write is in flight. `thread_id` gets the
// thread's ID for that request, and one of these afterwards.
inline constexpr pid_t kEndedRefreshId = -1;
inline constexpr pid_t kFailedRefreshId = -2;
void start_locked_refresh(const MountLocation& mount, InodeId inode_id,
                          std::shared_ptr<std::atomic<pid_t>> thread_id);

// Returns whether the process has the privilege for start_size_probe().
bool can_probe_sizes();

}  // namespace arenafs::fuse
