// Tests a descriptor of another process on the daemon's own mount.
#pragma once

#include <sys/types.h>

#include <future>
#include <optional>

#include "base/identifiers.h"
#include "system/process_id.h"

namespace arenafs::fuse {

// Returns a copy of a descriptor of the thread's process, or -1. Requires
// clear_descriptor_table().
int copy_descriptor(pid_t thread_id, int descriptor);

// Starts a detached thread that sends a GETLK through a copy of `descriptor`,
// which a thread has open on `inode_id`. Unlike a change of attributes, that
// request names its handle. The result is whether it failed with EIO, or
// nothing if the descriptor cannot be copied.
//
// The close of the copy takes the inode's lock, so it follows the result.
std::future<std::optional<bool>> start_descriptor_probe(pid_t thread_id,
                                                        int descriptor,
                                                        InodeId inode_id);

}  // namespace arenafs::fuse
