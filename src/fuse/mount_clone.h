#pragma once

#include <functional>
#include <string>

#include "fuse/own_mount.h"

namespace arenafs::fuse {

// Makes a detached clone of `mount` for the daemon's own system calls, which
// would otherwise make umount(2) fail with EBUSY. A thread keeps it until the
// mount table no longer has the file system.
//
// Returns a path of the clone's root, which is empty on failure.
// Sends no FUSE request. The thread then calls `initialize` with that path in
// its argument. The descriptors that it opens are closed with the clone.
std::string clone_mount(const MountLocation& mount,
                        std::function<void(const MountLocation&)> initialize);

// Returns a path through which other threads can open the calling thread's
// `descriptor`, or an empty one.
std::string get_descriptor_path(int descriptor);

}  // namespace arenafs::fuse
