#pragma once

#include <cstdint>

namespace arenafs {

// Says which processes the lock on a file excludes. Zeros mean that the host is
// not identified.
struct HostIdentity {
  // Stays the same across reboots.
  uint64_t machine_id = 0;
  // Of the running kernel.
  uint64_t boot_id = 0;
  // Of the file or device in that kernel.
  uint64_t lock_id = 0;
  // No other boot with this `machine_id`, such as that of a paused clone, can
  // still write the file.
  bool excludes_other_boots = false;
  // Of the file or device itself, so a copy has another: a hash of the inode
  // number and birth time, or of the WWID. Zero for a device without one.
  uint64_t storage_id = 0;
};

}  // namespace arenafs
