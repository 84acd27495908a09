#pragma once

#include <filesystem>
#include <future>
#include <set>

#include "base/result.h"

// Inspects and removes mounts without blocking on their daemons.
namespace arenafs {

// Returns the FUSE mount points whose parent is the canonical `directory`, once
// for each mount that is stacked on them.
Result<std::multiset<std::filesystem::path>> list_fuse_mounts(
    const std::filesystem::path& directory);

// Detaches the top mount at `mount_point`, even if files on it are open.
Result<void> detach_mount(const std::filesystem::path& mount_point);

// Calls statfs(), which no kernel cache answers, on a detached thread. The
// future yields 0, the errno, or ENODEV if no FUSE file system is mounted
// there. Its destructor does not wait.
std::future<int> probe_mount(std::filesystem::path mount_point);

}  // namespace arenafs
