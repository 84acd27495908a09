#pragma once

namespace arenafs {

// The name of the cache key that covers a directory's mode, owner, group and
// extended attributes. No entry can have it. Unlike the inode's key, it does
// not change with the entries, so it stays leased while the directory is hot.
inline constexpr const char* kPermissionKeyName = "/";

}  // namespace arenafs
