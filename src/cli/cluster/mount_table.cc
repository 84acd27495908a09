#include "cli/cluster/mount_table.h"

#include <linux/magic.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "cli/mount_entries.h"
#include "config/local_file.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

// An unprivileged user can unmount only through this set-user-ID program.
Result<void> run_fusermount(const fs::path& mount_point) {
  const std::array<const char*, 4> arguments = {"fusermount3", "-uz",
                                                mount_point.c_str(), nullptr};
  pid_t pid = 0;
  errno = posix_spawnp(&pid, arguments[0], nullptr, nullptr,
                       const_cast<char**>(arguments.data()), environ);
  if (errno != 0) return make_errno_error("run", arguments[0]);
  int wait_status = 0;
  if (waitpid(pid, &wait_status, 0) != pid || wait_status != 0) {
    return make_error(ErrorCode::kIoError, "fusermount3 cannot unmount {}",
                      mount_point.string());
  }
  return {};
}

}  // namespace

Result<std::multiset<fs::path>> list_fuse_mounts(const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<MountEntry> entries, read_mount_entries());
  std::multiset<fs::path> mount_points;
  for (const MountEntry& entry : entries) {
    const fs::path mount_point = entry.mount_point;
    if (entry.type.starts_with("fuse") &&
        mount_point.parent_path() == directory) {
      mount_points.insert(mount_point);
    }
  }
  return mount_points;
}

Result<void> detach_mount(const fs::path& mount_point) {
  if (geteuid() != 0) return run_fusermount(mount_point);
  // EINVAL means that the daemon has unmounted it meanwhile.
  if (umount2(mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) != 0 &&
      errno != EINVAL) {
    return make_errno_error("unmount", mount_point);
  }
  return {};
}

std::future<int> probe_mount(fs::path mount_point) {
  std::packaged_task<int()> task([mount_point = std::move(mount_point)] {
    struct statfs statistics {};
    if (statfs(mount_point.c_str(), &statistics) != 0) return errno;
    return statistics.f_type == FUSE_SUPER_MAGIC ? 0 : ENODEV;
  });
  std::future<int> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace arenafs
