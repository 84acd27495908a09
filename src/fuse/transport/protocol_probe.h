#pragma once

#include <cstdint>

namespace arenafs::fuse {

// FUSE_HAS_SYNCFS, from protocol 7.47 on.
inline constexpr uint64_t kSyncfsFlag = uint64_t{1} << 43;

// Returns whether the kernel sends SYNCFS to a fuseblk mount, but to no plain
// one. Reads the INIT request of a temporary connection, and never waits.
bool needs_block_device_for_syncfs();

}  // namespace arenafs::fuse
