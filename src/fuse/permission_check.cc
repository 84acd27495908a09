#include "fuse/permission_check.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// The frequent calls that return no attributes.
constexpr auto kCheckingCalls = std::to_array<int64_t>({
    // clang-format off
    SYS_openat, SYS_unlinkat, SYS_renameat, SYS_renameat2, SYS_mkdirat,
    SYS_symlinkat, SYS_linkat,
#ifdef __x86_64__
    SYS_open, SYS_creat, SYS_unlink, SYS_rename, SYS_mkdir, SYS_symlink,
    SYS_link,
#endif
    // clang-format on
});

// The number of a call with another retention can be meaningless.
bool only_checks_permissions(const SystemCall& call) {
  return call.retention == Retention::kNone &&
         std::ranges::count(kCheckingCalls, call.number) > 0;
}

}  // namespace

Task<std::optional<proto::Attributes>> find_attributes_for_check(
    FileSystem& file_system, InodeId inode_id, pid_t thread_id) {
  if (!file_system.origins.is_enabled() ||
      !file_system.client.find_permissions(inode_id)) {
    co_return std::nullopt;
  }
  const Result<SystemCall> call =
      co_await file_system.inspector.wait_for_call(thread_id);
  if (call.has_error() || !only_checks_permissions(call.get_value()) ||
      !file_system.entry_cache.try_skip_check(inode_id)) {
    co_return std::nullopt;
  }
  COUNT_EVENT("fuse.permission_cache_hit");
  // A recall can have arrived during the inspection.
  co_return file_system.client.find_permissions(inode_id);
}

}  // namespace arenafs::fuse
