#include "fuse/transport/mount_copies.h"

#include <absl/strings/ascii.h>
#include <linux/mount.h>
#include <linux/openat2.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <thread>

#include "fuse/mount_points.h"
#include "system/descriptor.h"

namespace arenafs::fuse {
namespace {

// A replacement always has `nosuid` and `nodev`.
constexpr std::array kRestrictingOptions{"ro", "noexec", "nosymfollow",
                                         "idmapped"};

// The mounts below the root directory of a process.
struct ProcessMounts {
  std::string process_path;
  Descriptor mount_namespace;
  Descriptor root_directory;
  std::vector<MountRow> rows;
};

// Calls `visit` once for each root directory, until it returns an error.
Result<void> visit_process_mounts(
    absl::FunctionRef<Result<void>(const ProcessMounts&)> visit) {
  // A mount ID also identifies the namespace.
  std::set<std::pair<uint64_t, uint64_t>> visited_roots;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error);
       entry != end(entry); entry.increment(error)) {
    if (!absl::ascii_isdigit(entry->path().filename().native()[0])) continue;
    const std::string path = entry->path();
    struct statx root {};
    if (statx(AT_FDCWD, (path + "/root").c_str(), AT_STATX_DONT_SYNC,
              STATX_INO | STATX_MNT_ID, &root) != 0 ||
        visited_roots.contains({root.stx_mnt_id, root.stx_ino})) {
      continue;
    }
    const ProcessMounts mounts{
        path,
        Descriptor(open((path + "/ns/mnt").c_str(), O_RDONLY | O_CLOEXEC)),
        Descriptor(open((path + "/root").c_str(), O_PATH | O_CLOEXEC)),
        list_mounts(path)};
    // The process has exited.
    if (mounts.mount_namespace.get() < 0 || mounts.root_directory.get() < 0 ||
        mounts.rows.empty()) {
      continue;
    }
    visited_roots.emplace(root.stx_mnt_id, root.stx_ino);
    RETURN_IF_ERROR(visit(mounts));
  }
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot list /proc: {}",
                    error.message());
}

// Returns null if the mount is not below the root directory.
const MountRow* find_mount_row(const std::vector<MountRow>& rows,
                               int mount_id) {
  const auto row = std::ranges::find(rows, mount_id, &MountRow::id);
  return row == rows.end() ? nullptr : &*row;
}

bool may_replacement_propagate(const std::vector<MountRow>& rows,
                               const MountRow& row) {
  const MountRow* parent = find_mount_row(rows, row.parent_id);
  return parent == nullptr || parent->propagation.contains("shared") ||
         row.propagation.contains("shared");
}

bool has_submount(const std::vector<MountRow>& rows, const MountRow& row) {
  return std::ranges::any_of(rows, [&](const MountRow& child) {
    return child.parent_id == row.id &&
           child.location.path != row.location.path;
  });
}

bool has_added_restriction(const MountRow& copy, const MountRow& original) {
  return std::ranges::any_of(kRestrictingOptions, [&](const char* option) {
    return copy.options.contains(option) && !original.options.contains(option);
  });
}

// Identifies the mount point of `row` in every namespace, by its device and its
// path in that file system.
std::pair<dev_t, std::filesystem::path> identify_mount_point(
    const MountRow& row, const MountRow& parent) {
  const std::filesystem::path relative_path =
      std::filesystem::path(row.location.path)
          .lexically_relative(parent.location.path);
  return {parent.location.device,
          (parent.root_path / relative_path / "").lexically_normal()};
}

// Whether an unmount of `original` can propagate to `copy`. A parent is null if
// it is unknown.
bool may_receive_unmount(const MountRow& copy, const MountRow* copy_parent,
                         const MountRow& original,
                         const MountRow* original_parent) {
  if (copy_parent == nullptr) return true;
  if (!copy_parent->propagation.contains("shared") &&
      !copy_parent->propagation.contains("master")) {
    return false;
  }
  return original_parent == nullptr ||
         identify_mount_point(copy, *copy_parent) ==
             identify_mount_point(original, *original_parent);
}

// Makes `copy` private, so that it receives no mount on its root. With
// `needs_clone`, also mounts a clone on it: the kernel puts a propagated mount
// beneath that, and a propagated unmount leaves it in place.
//
// Moves the calling thread to the namespace of `mounts`. Returns false and sets
// errno on failure.
bool retain_copy(const ProcessMounts& mounts, const MountRow& copy,
                 bool needs_clone) {
  const open_how options{.flags = O_PATH | O_CLOEXEC,
                         .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
  const Descriptor root(syscall(SYS_openat2, mounts.root_directory.get(),
                                copy.location.path.c_str(), &options,
                                sizeof(options)));
  // In these cases the path reaches neither `copy` nor its replacement: another
  // mount covers it, it leads through a dead mount, or it exceeds PATH_MAX.
  if (root.get() < 0) {
    return errno == ENOENT || errno == ENOTDIR || errno == ELOOP ||
           errno == EACCES || errno == ENOTCONN || errno == ESTALE ||
           errno == ENAMETOOLONG;
  }
  if (read_mount_id("", root.get()) != copy.id) return true;

  const mount_attr attributes{.propagation = MS_PRIVATE};
  if (unshare(CLONE_FS) != 0 ||
      setns(mounts.mount_namespace.get(), CLONE_NEWNS) != 0 ||
      syscall(SYS_mount_setattr, root.get(), "", AT_EMPTY_PATH, &attributes,
              sizeof(attributes)) != 0) {
    return false;
  }
  if (!needs_clone) return true;
  // The kernel refuses a clone that omits a locked submount.
  const Descriptor clone(syscall(
      SYS_open_tree, root.get(), "",
      OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | AT_RECURSIVE));
  return clone.get() >= 0 &&
         syscall(SYS_move_mount, clone.get(), "", root.get(), "",
                 MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) == 0;
}

Result<void> retain_copy_on_thread(const ProcessMounts& mounts,
                                   const MountRow& copy, bool needs_clone) {
  int error_number = 0;
  std::thread([&] {
    if (!retain_copy(mounts, copy, needs_clone)) error_number = errno;
  }).join();
  if (error_number != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a new mount would remove the restrictions of {} in the "
                      "mount namespace of {}, and the dead mount cannot be "
                      "retained there: {}; stop that namespace's processes",
                      copy.location.path, mounts.process_path,
                      describe_errno(error_number));
  }
  spdlog::warn(
      "{} is restricted in the mount namespace of {} and gets no new mount; "
      "restart the jobs that use it",
      copy.location.path, mounts.process_path);
  return {};
}

}  // namespace

std::set<int> list_submount_parents(dev_t device) {
  std::set<int> mount_ids;
  const std::vector<MountRow> own_rows = list_mounts();
  if (std::ranges::none_of(own_rows, [&](const MountRow& row) {
        return row.location.device == device &&
               may_replacement_propagate(own_rows, row);
      })) {
    return mount_ids;
  }
  const Result<void> visited =
      visit_process_mounts([&](const ProcessMounts& mounts) -> Result<void> {
        for (const MountRow& row : mounts.rows) {
          if (row.location.device == device && has_submount(mounts.rows, row))
            mount_ids.insert(row.id);
        }
        return {};
      });
  if (visited.has_error()) spdlog::warn("{}", visited.get_error().message);
  return mount_ids;
}

Result<void> retain_restricted_copies(int dead_root,
                                      const std::set<int>& submount_parents) {
  const std::vector<MountRow> own_rows = list_mounts();
  const MountRow* dead = find_mount_row(own_rows, read_mount_id("", dead_root));
  if (dead == nullptr || !may_replacement_propagate(own_rows, *dead)) return {};
  const MountRow* dead_parent = find_mount_row(own_rows, dead->parent_id);
  const dev_t device = dead->location.device;
  return visit_process_mounts([&](const ProcessMounts& mounts) -> Result<void> {
    for (const MountRow& copy : mounts.rows) {
      if (copy.location.device != device || !copy.is_root ||
          copy.id == dead->id || is_below_device(mounts.rows, copy, device)) {
        continue;
      }
      if (!has_added_restriction(copy, *dead) &&
          !has_submount(mounts.rows, copy) &&
          !submount_parents.contains(copy.id)) {
        continue;
      }
      const bool needs_clone =
          may_receive_unmount(copy, find_mount_row(mounts.rows, copy.parent_id),
                              *dead, dead_parent);
      if (needs_clone || !copy.propagation.empty())
        RETURN_IF_ERROR(retain_copy_on_thread(mounts, copy, needs_clone));
    }
    return {};
  });
}

}  // namespace arenafs::fuse
