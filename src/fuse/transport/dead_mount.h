// A dead mount has lost its daemon, and gives ENOTCONN. It keeps programs out
// of the local directory below it, so only an unmount or a stop may detach it
// without a replacement.
#pragma once

#include <optional>

#include "base/result.h"
#include "fuse/own_mount.h"

namespace arenafs::fuse {

// Returns the dead mount at `path`, with its absolute path.
std::optional<MountLocation> find_dead_mount(const std::string& path);
// Whether the path of `mount` still leads to it, and it is dead.
bool is_dead_mount(const MountLocation& mount);
// Has no effect unless is_dead_mount().
void detach_dead_mount(const MountLocation& mount);

// As replace_mount(), after retain_restricted_copies(). Fails unless
// is_dead_mount().
Result<void> replace_dead_mount(const MountLocation& dead, int root);

Error make_unmounted_error(const MountLocation& dead);

}  // namespace arenafs::fuse
