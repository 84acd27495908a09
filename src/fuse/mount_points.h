// Finds a mount by the device of its connection, because its path can change.
// No function sends a FUSE request to that mount.
#pragma once

#include <optional>
#include <set>

#include "fuse/own_mount.h"

namespace arenafs::fuse {

struct MountRow {
  int id = 0;
  int parent_id = 0;
  // False for the bind mount of a subdirectory.
  bool is_root = false;
  // The path of the mount's root in its file system.
  std::string root_path;
  MountLocation location;
  std::string source;
  // Of the mount and of its file system.
  std::set<std::string> options;
  // The tags of the optional fields, such as "shared".
  std::set<std::string> propagation;
};

// Returns the mounts below the root directory of a process.
std::vector<MountRow> list_mounts(
    const std::string& process_path = "/proc/self");

// Returns -1 on failure.
int read_mount_id(const std::string& path, int directory = AT_FDCWD);

// Whether the path of `mount` leads through a directory of `device`.
bool is_below_device(const std::vector<MountRow>& mounts, const MountRow& mount,
                     dev_t device);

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
