#include "preload/descriptor_check.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "preload/path_resolver.h"
#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

// A skipped check only sends the call to the kernel, so races are harmless.
struct FailureHistory {
  std::atomic<uint16_t> failure_count;
  std::atomic<uint16_t> skip_count;
};

constexpr uint16_t kMaxSkipCount = 64;
constexpr uint16_t kFailuresPerSkip = 8;

constinit std::array<FailureHistory, 1024> failure_histories;

FailureHistory& get_failure_history(int descriptor) {
  return failure_histories[static_cast<unsigned>(descriptor) %
                           failure_histories.size()];
}

}  // namespace

std::optional<CheckedDescriptor> check_descriptor(int descriptor) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  FailureHistory& history = get_failure_history(descriptor);
  if (const uint16_t count = history.skip_count.load(kRelaxed); count > 0) {
    history.skip_count.store(count - 1, kRelaxed);
    return std::nullopt;
  }
  const uint16_t failure_count = history.failure_count.load(kRelaxed);
  struct statx status {};
  // AT_FDCWD is negative.
  if (descriptor < 0 || !read_cached_status(descriptor, "", status) ||
      !S_ISREG(status.stx_mode) || !is_served_mount(status.stx_mnt_id)) {
    history.failure_count.store(
        std::min(failure_count + 1, kMaxSkipCount * kFailuresPerSkip),
        kRelaxed);
    history.skip_count.store(failure_count / kFailuresPerSkip, kRelaxed);
    return std::nullopt;
  }
  if (failure_count > 0) history.failure_count.store(0, kRelaxed);
  const int flags = syscall(SYS_fcntl, descriptor, F_GETFL);
  if (flags < 0 || (flags & O_PATH) != 0) return std::nullopt;
  return CheckedDescriptor{
      .device = makedev(status.stx_dev_major, status.stx_dev_minor),
      .inode_id = status.stx_ino,
      .flags = flags,
      .change_time_ns = static_cast<int64_t>(status.stx_ctime.tv_sec *
                                                 uint64_t{1'000'000'000} +
                                             status.stx_ctime.tv_nsec)};
}

void expect_mount_descriptor(int descriptor) {
  get_failure_history(descriptor)
      .failure_count.store(0, std::memory_order_relaxed);
  enable_next_check(descriptor);
}

void enable_next_check(int descriptor) {
  get_failure_history(descriptor)
      .skip_count.store(0, std::memory_order_relaxed);
}

}  // namespace arenafs::preload
