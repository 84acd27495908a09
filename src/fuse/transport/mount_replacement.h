#pragma once

#include "fuse/own_mount.h"

namespace arenafs::fuse {

// Attaches the detached mount `new_root` at the path of `old`, which leads to
// one of the two at every instant, and detaches `old`. `old_root` is a
// descriptor of that. Returns false and sets errno if `old` has been unmounted.
// The new mount gets the `nosymfollow` and the propagation type of `old`.
//
// Before Linux 6.5, `old` stays below the new mount if its parent is
// unbindable, if no path leads to that, or if its propagation type keeps
// changing.
bool replace_mount(const MountLocation& old, int old_root, int new_root);

}  // namespace arenafs::fuse
