// System calls of the daemon on its own mount.
#pragma once

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <sys/stat.h>

#include <set>
#include <string>
#include <vector>

#include "base/identifiers.h"

namespace arenafs::fuse {

struct MountLocation {
  bool contains_inode(const struct statx& status) const;
  // Whether `path` leads to it. Sends no FUSE request.
  bool is_at_path() const;
  // False after a lazy unmount. Sends no FUSE request.
  bool is_reachable() const;

  std::string path;
  dev_t device = 0;
  // The result of clone_mount().
  std::string clone_path;
  // Results of find_mount_access(), which open_node() uses after a lazy
  // unmount.
  std::multiset<std::string> borrowed_paths;
};

// Call it right after the mount. Sends no FUSE request.
MountLocation locate_mount(std::string path);

// Returns zeros on failure. Sends no FUSE request.
struct statx read_cached_status(int descriptor, const char* path = "");

// Returns an empty path if the thread has no descriptor of `node`. Sends no
// FUSE request.
std::string find_descriptor_path(const MountLocation& mount, fuse_ino_t node,
                                 pid_t thread_id);

// The same for a directory of the mount that the thread uses, or else a regular
// file.
std::string find_mount_access(const MountLocation& mount, pid_t thread_id);

// Returns the thread's descriptors of `inode_id`. Sends no FUSE request.
std::vector<int> list_descriptors(const MountLocation& mount, InodeId inode_id,
                                  pid_t thread_id);

// Other requests wait for those of such a thread, so never delay them in turn.
bool is_own_thread(pid_t thread_id);

// Gives the calling thread its own, empty descriptor table. With the shared
// one, it would keep /dev/fuse open after a SIGKILL, and wait for its reply for
// ever. Returns false on failure.
bool clear_descriptor_table();
// Runs `function` on a new thread with such a table, closes its descriptors and
// joins it. Does nothing if the thread cannot start.
void run_on_isolated_thread(absl::FunctionRef<void()> function);

// These require clear_descriptor_table(), and return a descriptor or -1.
int open_path(const std::string& path, int flags);
int open_root(const MountLocation& mount, int flags);
// Unlike a path walk, it takes no inode's lock.
int open_node(const MountLocation& mount, fuse_ino_t node,
              uint32_t generation = 0, int flags = O_PATH);
// Opens `node` with O_PATH, and the root without a request.
int open_directory(const MountLocation& mount, fuse_ino_t node);

}  // namespace arenafs::fuse
