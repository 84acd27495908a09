// Identifies the file of a program's descriptor. The library keeps no table of
// descriptors, so a close(2) or dup2(2) that it misses cannot select the wrong
// file.
#pragma once

#include <cstdint>
#include <optional>

namespace arenafs::preload {

struct CheckedDescriptor {
  // As st_dev.
  uint64_t device = 0;
  uint64_t inode_id = 0;
  // The result of F_GETFL.
  int flags = 0;
  // Of the kernel's inode, so it can be outdated.
  int64_t change_time_ns = 0;
};

// Returns nothing unless `descriptor` is a regular file of an arenafs mount
// that is open for I/O. Sends no FUSE request, and can change errno. After
// repeated failures, it skips up to 64 checks of that number.
std::optional<CheckedDescriptor> check_descriptor(int descriptor);

// Call it for a new descriptor of a mount, so that no check is skipped.
void expect_mount_descriptor(int descriptor);
// Call it for a descriptor that may be new, so that its next check is made.
void enable_next_check(int descriptor);

}  // namespace arenafs::preload
