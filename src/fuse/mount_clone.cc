#include "fuse/mount_clone.h"

#include <absl/strings/match.h>
#include <fmt/core.h>
#include <linux/mount.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <future>
#include <thread>

#include "base/units.h"

// syscall() hides the descriptors from ThreadSanitizer, as in own_mount.cc.
namespace arenafs::fuse {
namespace {

// Limits the reads of a mount table that changes often.
constexpr Duration kMinReadInterval = 10ms;

// A lookup of the mount point could itself fail an unmount.
bool is_mounted(int mount_table, dev_t device) {
  std::string text;
  std::array<char, 4 * kKiB> buffer{};
  syscall(SYS_lseek, mount_table, 0, SEEK_SET);
  while (true) {
    const int64_t length =
        syscall(SYS_read, mount_table, buffer.data(), buffer.size());
    if (length <= 0) break;
    text.append(buffer.data(), length);
  }
  // The table escapes the spaces in its paths.
  return absl::StrContains(
      text, fmt::format(" {}:{} /", major(device), minor(device)));
}

void wait_for_unmount(dev_t device) {
  pollfd table{.fd = open_path("/proc/self/mountinfo", O_RDONLY),
               .events = POLLPRI};
  while (is_mounted(table.fd, device)) {
    std::this_thread::sleep_for(kMinReadInterval);
    syscall(SYS_ppoll, &table, 1, nullptr, nullptr, 0);
  }
}

// Returns a descriptor or -1.
int open_clone(const MountLocation& mount) {
  const int root =
      syscall(SYS_open_tree, AT_FDCWD, mount.path.c_str(), OPEN_TREE_CLONE);
  if (root < 0 || !mount.contains_inode(read_cached_status(root))) return -1;
  // A peer would receive copies of the later mounts below `mount`.
  const mount_attr attributes{.propagation = MS_PRIVATE};
  return syscall(SYS_mount_setattr, root, "", AT_EMPTY_PATH, &attributes,
                 sizeof(attributes)) == 0
             ? root
             : -1;
}

}  // namespace

std::string clone_mount(const MountLocation& mount,
                        std::function<void(const MountLocation&)> initialize) {
  const auto path = std::make_shared<std::promise<std::string>>();
  std::future<std::string> result = path->get_future();
  const auto hold_clone =
      [path, initialize = std::move(initialize)](MountLocation location) {
        if (clear_descriptor_table()) {
          location.clone_path = get_descriptor_path(open_clone(location));
        }
        path->set_value(location.clone_path);
        initialize(location);
        if (!location.clone_path.empty()) wait_for_unmount(location.device);
      };
  try {
    std::thread(hold_clone, mount).detach();
  } catch (const std::system_error&) {
    return {};
  }
  return result.get();
}

std::string get_descriptor_path(int descriptor) {
  if (descriptor < 0) return {};
  return fmt::format("/proc/self/task/{}/fd/{}", gettid(), descriptor);
}

}  // namespace arenafs::fuse
