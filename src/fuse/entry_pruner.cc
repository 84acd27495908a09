#include "fuse/entry_pruner.h"

#include <fcntl.h>
#include <linux/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

constexpr uint64_t kMinRequestCount = 2000;
constexpr Duration kMinInterval = 10s;

// A reconfiguration, even without a parameter, shrinks the dentry cache of the
// mount. A failure only leaves the entries.
void prune_entries(const MountLocation& mount) {
  if (!clear_descriptor_table()) return;
  const int root = open_path(mount.path, O_PATH);
  if (root >= 0 && mount.contains_inode(read_cached_status(root))) {
    const int context = syscall(SYS_fspick, root, "", FSPICK_EMPTY_PATH);
    syscall(SYS_fsconfig, context, FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr,
            0);
  }
  clear_descriptor_table();
}

}  // namespace

void EntryPruner::count_avoidable_request(TimePoint now) {
  if (++request_count_ < kMinRequestCount || now < next_start_time_) return;
  request_count_ = 0;
  next_start_time_ = now + kMinInterval;
  if (completion_.valid() &&
      completion_.wait_for(0s) != std::future_status::ready) {
    return;
  }
  std::packaged_task<void(const MountLocation&)> task(prune_entries);
  completion_ = task.get_future();
  try {
    // The call first writes dirty pages, so an exit must not wait for it.
    std::thread(std::move(task), mount_).detach();
    COUNT_EVENT("fuse.entries_pruned");
  } catch (const std::system_error&) {
    COUNT_EVENT("fuse.pruner_start_failed");
  }
}

}  // namespace arenafs::fuse
