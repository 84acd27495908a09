#include "fuse/inode_refresh.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <fmt/core.h>

#include <filesystem>
#include <thread>
#include <tuple>

#include "fuse/node_table.h"
#include "system/blocking_pool.h"

namespace arenafs::fuse {
namespace {

// The first two replies can lose to older ones. Further attempts wait for a
// local resize, during which the kernel discards every reply.
constexpr int kImmediateAttemptCount = 3;
constexpr int kMaxAttemptCount = 10'000;
constexpr Duration kRetryDelay = 1ms;

auto get_verified_fields(const struct statx& status) {
  return std::tuple(status.stx_size, status.stx_mode, status.stx_uid,
                    status.stx_gid);
}

// Returns an empty path if the thread has no descriptor of `node`.
std::string find_descriptor_path(const MountLocation& mount, fuse_ino_t node,
                                 pid_t thread_id) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(
           fmt::format("/proc/{}/fd", thread_id), error);
       entry != end(entry); entry.increment(error)) {
    const struct statx status =
        read_cached_status(AT_FDCWD, entry->path().c_str());
    if (mount.contains_inode(status) &&
        InodeId{status.stx_ino} == get_inode_id(node)) {
      return entry->path();
    }
  }
  return {};
}

// With AT_STATX_FORCE_SYNC, the kernel returns a reply even if it discards it.
RefreshOutcome verify_inode(int descriptor) {
  for (int index = 0; descriptor >= 0 && index < kMaxAttemptCount; ++index) {
    if (index >= kImmediateAttemptCount)
      std::this_thread::sleep_for(kRetryDelay);
    struct statx reply {};
    if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
              STATX_BASIC_STATS, &reply) != 0) {
      break;
    }
    if (get_verified_fields(read_cached_status(descriptor)) ==
        get_verified_fields(reply)) {
      return RefreshOutcome::kVerified;
    }
  }
  return errno == EIO ? RefreshOutcome::kFailed : RefreshOutcome::kUnverified;
}

RefreshOutcome verify_on_new_thread(absl::FunctionRef<int()> open_inode) {
  RefreshOutcome outcome = RefreshOutcome::kUnverified;
  BlockingPool pool;
  pool.try_run([&] {
    if (!clear_descriptor_table()) return;
    outcome = verify_inode(open_inode());
    // The exit would close them after the join, and so could fail an unmount.
    clear_descriptor_table();
  });
  pool.join_threads();
  return outcome;
}

}  // namespace

RefreshOutcome refresh_inode(const MountLocation& mount, fuse_ino_t node,
                             uint32_t generation, pid_t caller_id) {
  const RefreshOutcome outcome =
      verify_on_new_thread([&] { return open_node(mount, node, generation); });
  if (outcome != RefreshOutcome::kUnverified) return outcome;
  const std::string path = find_descriptor_path(mount, node, caller_id);
  if (path.empty()) return outcome;
  return verify_on_new_thread([&] { return open_path(path, O_PATH); });
}

}  // namespace arenafs::fuse
