// Makes the kernel update an inode, through system calls on the daemon's mount.
#pragma once

#include <atomic>

#include "fuse/own_mount.h"

namespace arenafs::fuse {

enum class RefreshOutcome {
  // The kernel's inode has the size, mode, owner and group of a GETATTR reply
  // from during the call. It discards the replies to all earlier requests.
  kVerified,
  // The daemon cannot open the inode, or a local resize keeps it unchanged.
  kUnverified,
  // The daemon answered a request with EIO, or the kernel keeps hiding a
  // growth.
  kFailed,
};

// Refreshes the inode of `descriptor`. Requires clear_descriptor_table().
// No reply during the call may have a size below `min_size`.
RefreshOutcome verify_inode(int descriptor,
                            const std::atomic<uint64_t>& min_size = 0);

// Blocks until the daemon has answered the requests of a new thread. Opens
// `node` by its file handle or, failing that, through a descriptor of
// `caller_id`.
RefreshOutcome refresh_inode(const MountLocation& mount, fuse_ino_t node,
                             pid_t caller_id,
                             const std::atomic<uint64_t>& min_size);

}  // namespace arenafs::fuse
