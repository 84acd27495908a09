#include "fuse/inode_refresh.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>

#include <algorithm>
#include <thread>
#include <tuple>

#include "base/units.h"

namespace arenafs::fuse {
namespace {

// The first two replies can lose to older ones. Further attempts wait for a
// local resize, during which the kernel discards every reply.
constexpr int kImmediateAttemptCount = 3;
constexpr int kMaxAttemptCount = 10'000;
constexpr Duration kRetryDelay = 1ms;

auto get_permission_fields(const struct statx& status) {
  return std::tuple(status.stx_mode, status.stx_uid, status.stx_gid);
}

RefreshOutcome verify_on_new_thread(absl::FunctionRef<int()> open_inode,
                                    const std::atomic<uint64_t>& min_size) {
  RefreshOutcome outcome = RefreshOutcome::kUnverified;
  run_on_isolated_thread(
      [&] { outcome = verify_inode(open_inode(), min_size); });
  return outcome;
}

}  // namespace

// With AT_STATX_FORCE_SYNC, the kernel returns a reply even if it discards it.
// But while a local truncation or fallocate(2) extends the file, Linux 7.3
// replaces a larger size in the reply with its own.
RefreshOutcome verify_inode(int descriptor,
                            const std::atomic<uint64_t>& min_size) {
  struct statx cached {};
  // The kernel discards every reply beside a series of extending writes. They
  // raise its size to that of an earlier reply instead.
  uint64_t target_size = UINT64_MAX;
  bool is_growth_hidden = false;
  for (int index = 0; descriptor >= 0 && index < kMaxAttemptCount; ++index) {
    if (index >= kImmediateAttemptCount)
      std::this_thread::sleep_for(kRetryDelay);
    struct statx reply {};
    if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
              STATX_BASIC_STATS, &reply) != 0) {
      return errno == EIO ? RefreshOutcome::kFailed
                          : RefreshOutcome::kUnverified;
    }
    is_growth_hidden = reply.stx_size < min_size;
    if (is_growth_hidden) continue;
    target_size =
        index >= kImmediateAttemptCount && cached.stx_size <= reply.stx_size
            ? std::min<uint64_t>(target_size, reply.stx_size)
            : UINT64_MAX;
    cached = read_cached_status(descriptor);
    if (get_permission_fields(cached) == get_permission_fields(reply) &&
        (cached.stx_size == reply.stx_size || cached.stx_size >= target_size)) {
      return RefreshOutcome::kVerified;
    }
  }
  return is_growth_hidden || errno == EIO ? RefreshOutcome::kFailed
                                          : RefreshOutcome::kUnverified;
}

RefreshOutcome refresh_inode(const MountLocation& mount, fuse_ino_t node,
                             pid_t caller_id,
                             const std::atomic<uint64_t>& min_size) {
  const RefreshOutcome outcome =
      verify_on_new_thread([&] { return open_node(mount, node); }, min_size);
  if (outcome != RefreshOutcome::kUnverified) return outcome;
  const std::string path = find_descriptor_path(mount, node, caller_id);
  if (path.empty()) return outcome;
  return verify_on_new_thread([&] { return open_path(path, O_PATH); },
                              min_size);
}

}  // namespace arenafs::fuse
