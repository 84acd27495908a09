#include "fuse/transport/dead_mount.h"

#include <sys/mount.h>
#include <sys/statfs.h>

#include <filesystem>

#include "fuse/takeover/supervisor.h"
#include "fuse/transport/mount_copies.h"
#include "fuse/transport/mount_replacement.h"
#include "system/descriptor.h"

namespace arenafs::fuse {
namespace {

// The result does not follow a later change of the path.
std::string get_link_path(const Descriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

Descriptor open_mount_point(const std::string& path) {
  return Descriptor(open(path.c_str(), O_PATH | O_CLOEXEC));
}

bool has_ended_connection(const Descriptor& root) {
  struct statfs status {};
  return fstatfs(root.get(), &status) != 0 &&
         (errno == ENOTCONN || errno == ECONNABORTED);
}

// The result is negative unless is_dead_mount().
Descriptor open_dead_mount(const MountLocation& mount) {
  Descriptor root = open_mount_point(mount.path);
  if (mount.contains_inode(read_cached_status(root.get())) &&
      has_ended_connection(root)) {
    return root;
  }
  return Descriptor(-1);
}

}  // namespace

std::optional<MountLocation> find_dead_mount(const std::string& path) {
  const Descriptor root = open_mount_point(path);
  if (!has_ended_connection(root)) return std::nullopt;
  // The kernel resolves the path without a request, unlike canonical().
  std::error_code error;
  return locate_mount(
      std::filesystem::read_symlink(get_link_path(root), error));
}

bool is_dead_mount(const MountLocation& mount) {
  return open_dead_mount(mount).get() >= 0;
}

void detach_dead_mount(const MountLocation& mount) {
  const Descriptor root = open_dead_mount(mount);
  if (root.get() >= 0) umount2(get_link_path(root).c_str(), MNT_DETACH);
}

Result<void> replace_dead_mount(const MountLocation& dead, int root) {
  const Descriptor target = open_dead_mount(dead);
  if (target.get() < 0) return make_unmounted_error(dead);
  RETURN_IF_ERROR(
      retain_restricted_copies(target.get(), list_recent_submount_parents()));
  if (replace_mount(dead, target.get(), root)) return {};
  return make_error(ErrorCode::kIoError,
                    "cannot replace the dead mount at {}: {}", dead.path,
                    describe_errno(errno));
}

Error make_unmounted_error(const MountLocation& dead) {
  return make_error(ErrorCode::kAborted,
                    "the dead mount at {} has been unmounted", dead.path);
}

}  // namespace arenafs::fuse
