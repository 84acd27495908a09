#include "fuse/transport/mount_replacement.h"

#include <fmt/core.h>
#include <linux/mount.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "fuse/mount_points.h"
#include "system/descriptor.h"
#include "system/kernel_features.h"

namespace arenafs::fuse {
namespace {

// MOVE_MOUNT_BENEATH, which older headers lack.
constexpr unsigned kBeneathFlag = 0x200;
constexpr int kMaxPropagationCount = 16;

bool attach_mount(int root, int directory, const char* path,
                  unsigned flags = 0) {
  return syscall(SYS_move_mount, root, "", directory, path,
                 MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH | flags) ==
         0;
}

bool set_propagation(const std::string& path, uint64_t flags) {
  return mount(nullptr, path.c_str(), nullptr, flags, nullptr) == 0;
}

Descriptor clone_single_mount(int directory, const char* path) {
  return Descriptor(
      syscall(SYS_open_tree, directory, path,
              OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH));
}

// Mounts `root` at `path` on a clone of the parent mount, which is a peer if
// that is shared. The kernel puts a propagated copy beneath the mount that is
// in its place. The clone is in a new namespace, whose end propagates no
// unmount.
//
// A mount can be attached only once, so it returns a detached clone of `root`.
// The result is negative after a failure.
Descriptor attach_to_peer(const std::filesystem::path& path, int root) {
  if (unshare(CLONE_NEWNS) != 0) return Descriptor(-1);
  const std::string directory = path.parent_path();
  const Descriptor peer = clone_single_mount(AT_FDCWD, directory.c_str());
  const bool is_attached =
      peer.get() >= 0 && set_propagation("/", MS_REC | MS_PRIVATE) &&
      attach_mount(peer.get(), AT_FDCWD, directory.c_str()) &&
      attach_mount(root, peer.get(), path.filename().c_str()) &&
      set_propagation("/", MS_REC | MS_PRIVATE);
  return is_attached ? clone_single_mount(root, "") : Descriptor(-1);
}

// Has the result of attach_to_peer(). Nothing is propagated if another process
// changes the propagation type of `parent` meanwhile, as each daemon does.
Descriptor propagate_beneath(const MountLocation& old,
                             const ParentMount& parent, int root) {
  if (!parent.is_shared && !set_propagation(parent.path, MS_SHARED))
    return Descriptor(-1);
  std::optional<Descriptor> clone;
  std::thread([&] { clone.emplace(attach_to_peer(old.path, root)); }).join();
  // Without peers, that restores a private mount too.
  if (!parent.is_shared) set_propagation(parent.path, MS_SLAVE);
  return std::move(*clone);
}

bool detach_mount(int root) {
  return umount2(fmt::format("/proc/self/fd/{}", root).c_str(), MNT_DETACH) ==
         0;
}

// Detaches `old` only after the mount table has shown `new_root` beneath it.
bool replace_by_propagation(const MountLocation& old, int old_root,
                            int new_root) {
  const struct statx new_status = read_cached_status(new_root);
  std::optional<Descriptor> clone;
  const auto get_detached_root = [&] {
    return clone ? clone->get() : new_root;
  };
  for (int count = 0; count < kMaxPropagationCount; ++count) {
    const std::optional<ParentMount> parent = find_parent_mount(old);
    if (!parent) break;
    Descriptor next = propagate_beneath(old, *parent, get_detached_root());
    const std::optional<MountLocation> covered = find_covered_mount(old_root);
    if (covered && covered->contains_inode(new_status))
      return detach_mount(old_root);
    if (next.get() < 0) break;
    clone.emplace(std::move(next));
  }
  return attach_mount(get_detached_root(), old_root, "");
}

bool attach_and_detach(const MountLocation& old, int old_root, int new_root) {
  if (may_use_newer_kernel_features() &&
      attach_mount(new_root, old_root, "", kBeneathFlag))
    return detach_mount(old_root);
  if (replace_by_propagation(old, old_root, new_root)) return true;
  // Unlike MOVE_MOUNT_BENEATH, a propagation succeeds after an unmount.
  const int error_number = errno;
  if (locate_mount(old.path).contains_inode(read_cached_status(new_root)))
    umount2(old.path.c_str(), MNT_DETACH);
  errno = error_number;
  return false;
}

uint64_t get_propagation_type(const MountRow& row) {
  if (row.propagation.contains("shared")) return MS_SHARED;
  return row.propagation.contains("unbindable") ? MS_UNBINDABLE : MS_SLAVE;
}

}  // namespace

bool replace_mount(const MountLocation& old, int old_root, int new_root) {
  const std::vector<MountRow> mounts = list_mounts();
  const auto row =
      std::ranges::find(mounts, read_mount_id("", old_root), &MountRow::id);
  if (row == mounts.end()) {
    errno = ENOENT;
    return false;
  }
  const mount_attr attributes{.attr_set = MOUNT_ATTR_NOSYMFOLLOW};
  if (row->options.contains("nosymfollow") &&
      syscall(SYS_mount_setattr, new_root, "", AT_EMPTY_PATH, &attributes,
              sizeof(attributes)) != 0) {
    return false;
  }
  if (!attach_and_detach(old, old_root, new_root)) return false;
  // Without peers, MS_SLAVE results in a private mount.
  set_propagation(old.path, get_propagation_type(*row));
  return true;
}

}  // namespace arenafs::fuse
