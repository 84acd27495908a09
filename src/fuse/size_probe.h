#pragma once

#include <future>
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

// Returns whether the process has the privilege for start_size_probe().
bool can_probe_sizes();

}  // namespace arenafs::fuse
