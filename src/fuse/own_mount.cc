#include "fuse/own_mount.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <thread>

#include "fuse/node_table.h"

namespace arenafs::fuse {
namespace {

// A struct file_handle, as fuse_encode_fh() fills it.
struct NodeHandle {
  uint32_t byte_count = 3 * sizeof(uint32_t);
  int32_t type = 0x81;
  uint32_t node_id_high = 0;
  uint32_t node_id_low = 0;
  uint32_t generation = 0;
};

dev_t get_device(const struct statx& status) {
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

std::vector<int> list_matching_descriptors(
    const MountLocation& mount, pid_t thread_id,
    absl::FunctionRef<bool(const struct statx&)> is_match, size_t max_count) {
  std::vector<int> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(
           fmt::format("/proc/{}/fd", thread_id), error);
       entry != end(entry) && descriptors.size() < max_count;
       entry.increment(error)) {
    const struct statx status =
        read_cached_status(AT_FDCWD, entry->path().c_str());
    if (mount.contains_inode(status) && is_match(status))
      descriptors.push_back(std::stoi(entry->path().filename()));
  }
  return descriptors;
}

std::string find_descriptor(
    const MountLocation& mount, pid_t thread_id,
    absl::FunctionRef<bool(const struct statx&)> is_match) {
  const std::vector<int> descriptors =
      list_matching_descriptors(mount, thread_id, is_match, /*max_count=*/1);
  return descriptors.empty()
             ? ""
             : fmt::format("/proc/{}/fd/{}", thread_id, descriptors[0]);
}

// Returns a descriptor for open_by_handle_at(2), or -1.
int open_mount(const MountLocation& mount) {
  const int root = open_root(mount, O_DIRECTORY);
  if (root >= 0) return root;
  for (const std::string& path : mount.borrowed_paths) {
    const int file = open_path(path, O_RDONLY | O_NONBLOCK | O_NOCTTY);
    if (file >= 0 && mount.contains_inode(read_cached_status(file)))
      return file;
  }
  return -1;
}

}  // namespace

bool MountLocation::contains_inode(const struct statx& status) const {
  return get_device(status) == device;
}

bool MountLocation::is_at_path() const {
  return contains_inode(read_cached_status(AT_FDCWD, path.c_str()));
}

bool MountLocation::is_reachable() const {
  return contains_inode(read_cached_status(AT_FDCWD, clone_path.c_str())) ||
         is_at_path();
}

MountLocation locate_mount(std::string path) {
  const dev_t device = get_device(read_cached_status(AT_FDCWD, path.c_str()));
  return {std::move(path), device};
}

struct statx read_cached_status(int descriptor, const char* path) {
  struct statx status {};
  statx(descriptor, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS,
        &status);
  return status;
}

std::string find_descriptor_path(const MountLocation& mount, fuse_ino_t node,
                                 pid_t thread_id) {
  return find_descriptor(mount, thread_id, [node](const struct statx& status) {
    return InodeId{status.stx_ino} == get_inode_id(node);
  });
}

std::vector<int> list_descriptors(const MountLocation& mount, InodeId inode_id,
                                  pid_t thread_id) {
  const auto is_match = [inode_id](const struct statx& status) {
    return InodeId{status.stx_ino} == inode_id;
  };
  return list_matching_descriptors(mount, thread_id, is_match, SIZE_MAX);
}

std::string find_mount_access(const MountLocation& mount, pid_t thread_id) {
  std::string path = fmt::format("/proc/{}/cwd", thread_id);
  if (mount.contains_inode(read_cached_status(AT_FDCWD, path.c_str())))
    return path;
  for (const int type : {S_IFDIR, S_IFREG}) {
    path =
        find_descriptor(mount, thread_id, [type](const struct statx& status) {
          return (status.stx_mode & S_IFMT) == type;
        });
    if (!path.empty()) break;
  }
  return path;
}

bool is_own_thread(pid_t thread_id) {
  return tgkill(getpid(), thread_id, 0) == 0;
}

bool clear_descriptor_table() {
  // The handler of these signals writes to a descriptor of the shared table.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0;
}

void run_on_isolated_thread(absl::FunctionRef<void()> function) {
  try {
    std::thread([&] {
      if (!clear_descriptor_table()) return;
      function();
      // The exit would close them after the join, and so could fail an unmount.
      clear_descriptor_table();
    }).join();
  } catch (const std::system_error&) {
    return;
  }
}

// syscall() hides the descriptor from ThreadSanitizer, which assumes one table.
int open_path(const std::string& path, int flags) {
  return syscall(SYS_openat, AT_FDCWD, path.c_str(), flags);
}

int open_root(const MountLocation& mount, int flags) {
  int root = open_path(mount.clone_path, flags);
  // EIO comes from the daemon, and would only repeat.
  if (root < 0 && errno != EIO) root = open_path(mount.path, flags);
  // The mount can be detached, or covered by another.
  if (root < 0 || mount.contains_inode(read_cached_status(root))) return root;
  errno = EXDEV;
  return -1;
}

int open_node(const MountLocation& mount, fuse_ino_t node, uint32_t generation,
              int flags) {
  const int root = open_mount(mount);
  if (root < 0) return -1;
  const NodeHandle handle{.node_id_high = static_cast<uint32_t>(node >> 32),
                          .node_id_low = static_cast<uint32_t>(node),
                          .generation = generation};
  const int file = syscall(SYS_open_by_handle_at, root, &handle, flags);
  syscall(SYS_close, root);
  return file;
}

int open_directory(const MountLocation& mount, fuse_ino_t node) {
  return node == FUSE_ROOT_ID && mount.borrowed_paths.empty()
             ? open_root(mount, O_PATH)
             : open_node(mount, node);
}

}  // namespace arenafs::fuse
