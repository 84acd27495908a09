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
constexpr Duration kIdleTime = 100ms;

}  // namespace

// A reconfiguration, even without a parameter, shrinks the dentry cache of the
// mount. A failure only leaves the entries.
void prune_entries(const MountLocation& mount) {
  if (!clear_descriptor_table()) return;
  const int root = open_root(mount, O_PATH);
  if (root >= 0) {
    const int context = syscall(SYS_fspick, root, "", FSPICK_EMPTY_PATH);
    // `root` would fail an unmount with EBUSY, and `context` does not.
    syscall(SYS_close, root);
    syscall(SYS_fsconfig, context, FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr,
            0);
  }
  clear_descriptor_table();
}

void EntryPruner::count_request(bool is_avoidable) {
  has_new_request_ = true;
  if (is_avoidable) ++avoidable_count_;
  if (avoidable_count_ >= kMinRequestCount &&
      !std::exchange(is_running_, true)) {
    runtime_.spawn(run_pruning());
  }
}

Task<void> EntryPruner::run_pruning() {
  // A walk in progress refers to its directories.
  const TimePoint deadline = runtime_.get_time() + kMinInterval;
  while (std::exchange(has_new_request_, false) &&
         runtime_.get_time() < deadline) {
    co_await runtime_.sleep_for(kIdleTime);
  }
  start_thread();
  avoidable_count_ = 0;
  co_await runtime_.sleep_until(deadline);
  is_running_ = false;
}

void EntryPruner::start_thread() {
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
