// The copies of a mount in the mount namespaces of all processes. The kernel
// propagates a replacement to them with its own flags and without their
// submounts. No function sends a FUSE request to that mount.
#pragma once

#include <sys/types.h>

#include <set>

#include "base/result.h"

namespace arenafs::fuse {

// Returns the IDs of the mounts of `device` that have a submount. The result is
// empty if a replacement of this namespace's mount would not propagate.
std::set<int> list_submount_parents(dev_t device);

// Makes each restricted copy of the dead mount `dead_root` outlast its
// replacement. A copy is restricted if it has a flag such as `ro` that
// `dead_root` lacks, has a submount, or has its ID in `submount_parents`.
Result<void> retain_restricted_copies(int dead_root,
                                      const std::set<int>& submount_parents);

}  // namespace arenafs::fuse
