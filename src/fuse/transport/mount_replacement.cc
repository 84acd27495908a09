#include "fuse/transport/mount_replacement.h"

#include <fmt/core.h>
#include <linux/mount.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include "fuse/mount_points.h"
#include "system/descriptor.h"
#include "system/kernel_features.h"

namespace arenafs::fuse {
namespace {

// MOVE_MOUNT_BENEATH, which older headers lack.
constexpr unsigned kBeneathFlag = 0x200;

bool attach_mount(int root, int directory, const char* path,
                  unsigned flags = 0) {
  return syscall(SYS_move_mount, root, "", directory, path,
                 MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH | flags) ==
         0;
}

bool set_propagation(const std::string& path, uint64_t flags) {
  return mount(nullptr, path.c_str(), nullptr, flags, nullptr) == 0;
}

// Mounts `root` at `path` on a peer of the parent mount, which must be shared.
// The kernel puts a propagated copy beneath the mount that is in its place.
// The peer is in a new namespace, whose end propagates no unmount.
bool attach_to_peer(const std::filesystem::path& path, int root) {
  if (unshare(CLONE_NEWNS) != 0) return false;
  const std::string directory = path.parent_path();
  const Descriptor peer(syscall(SYS_open_tree, AT_FDCWD, directory.c_str(),
                                OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  return peer.get() >= 0 && set_propagation("/", MS_REC | MS_PRIVATE) &&
         attach_mount(peer.get(), AT_FDCWD, directory.c_str()) &&
         attach_mount(root, peer.get(), path.filename().c_str());
}

bool propagate_beneath(const MountLocation& old, const ParentMount& parent,
                       int root) {
  if (!parent.is_shared && !set_propagation(parent.path, MS_SHARED))
    return false;
  bool is_attached = false;
  std::thread([&] { is_attached = attach_to_peer(old.path, root); }).join();
  // Without peers, that restores a private mount too.
  if (!parent.is_shared) set_propagation(parent.path, MS_SLAVE);
  return is_attached;
}

}  // namespace

bool replace_mount(const MountLocation& old, int old_root, int new_root) {
  const auto detach_old_mount = [&] {
    return umount2(fmt::format("/proc/self/fd/{}", old_root).c_str(),
                   MNT_DETACH) == 0;
  };
  if (may_use_newer_kernel_features() &&
      attach_mount(new_root, old_root, "", kBeneathFlag))
    return detach_old_mount();
  const std::optional<ParentMount> parent = find_parent_mount(old);
  if (!parent || !propagate_beneath(old, *parent, new_root))
    return attach_mount(new_root, old_root, "");
  if (detach_old_mount()) {
    if (!parent->is_shared) set_propagation(old.path, MS_SLAVE);
    return true;
  }
  // Unlike MOVE_MOUNT_BENEATH, a propagation succeeds after an unmount.
  const int error_number = errno;
  if (locate_mount(old.path).contains_inode(read_cached_status(new_root)))
    umount2(old.path.c_str(), MNT_DETACH);
  errno = error_number;
  return false;
}

}  // namespace arenafs::fuse
