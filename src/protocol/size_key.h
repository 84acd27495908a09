#pragma once

namespace arenafs {

// The name of the cache key that is recalled when another member makes a
// regular file larger. No entry can have it. It is leased only for
// GetInode.leases_size, and also while the inode is hot.
inline constexpr const char* kSizeKeyName = "/size";

}  // namespace arenafs
