// Finds a mount by the device of its connection, because its path can change.
// No function sends a FUSE request to that mount.
#pragma once

#include <optional>

#include "fuse/own_mount.h"

namespace arenafs::fuse {

// Returns a path that leads to the root of `device`: `preferred_path` if that
// does.
std::optional<MountLocation> find_mount(dev_t device,
                                        const std::string& preferred_path);

// Returns the path of a mount on a file or directory inside `mount`.
std::optional<std::string> find_submount(const MountLocation& mount);
// The same for the oldest mount of `device`. Unlike find_mount(), it looks up
// no path, which could fail an unmount.
std::optional<std::string> find_submount(dev_t device);

struct ParentMount {
  std::string path;
  bool is_shared = false;
};

// Returns nothing if the parent of `mount` is unbindable or covered.
std::optional<ParentMount> find_parent_mount(const MountLocation& mount);

// Returns the mount on whose root the mount of the descriptor `root` is.
std::optional<MountLocation> find_covered_mount(int root);

// Returns the device of the mount of the same volume on whose root `device` is
// mounted.
std::optional<dev_t> find_covered_device(dev_t device);

// Returns the options of `mount` that a remount can have changed, such as
// "ro,exec".
std::string read_mount_flags(const MountLocation& mount);

}  // namespace arenafs::fuse
