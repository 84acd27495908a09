#include "fuse/permission_check.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/counter.h"
#include "client/session/session.h"
#include "fuse/own_mount.h"

namespace arenafs::fuse {
namespace {

// The frequent calls that return no attributes.
constexpr auto kCheckingCalls = std::to_array<int64_t>({
    // clang-format off
    SYS_openat, SYS_unlinkat, SYS_mkdirat, SYS_symlinkat, SYS_linkat,
#ifdef __x86_64__
    SYS_open, SYS_creat, SYS_unlink, SYS_mkdir, SYS_symlink, SYS_link,
#endif
    // clang-format on
});
// These too, but rename_lookups.h compares the change times of their lookups.
constexpr auto kRenamingCalls = std::to_array<int64_t>({
    // clang-format off
    SYS_renameat, SYS_renameat2,
#ifdef __x86_64__
    SYS_rename,
#endif
    // clang-format on
});

// The number of a call with another retention can be meaningless.
bool is_one_of(const Result<SystemCall>& call,
               std::span<const int64_t> numbers) {
  return !call.has_error() && call.get_value().retention == Retention::kNone &&
         std::ranges::count(numbers, call.get_value().number) > 0;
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
  if (!(is_one_of(call, kCheckingCalls) || is_one_of(call, kRenamingCalls)) ||
      !file_system.entry_cache.try_skip_check(inode_id)) {
    co_return std::nullopt;
  }
  COUNT_EVENT("fuse.permission_cache_hit");
  // A recall can have arrived during the inspection.
  co_return file_system.client.find_permissions(inode_id);
}

Task<std::optional<proto::Attributes>> find_attributes_for_walk(
    FileSystem& file_system, const NodeTable::Location& location,
    pid_t thread_id) {
  Client& client = file_system.client;
  const auto find_permissions = [&] {
    const std::optional<InodeId> inode_id = client.get_session().find_entry(
        to_integer(get_inode_id(location.first)), location.second);
    return inode_id ? client.find_permissions(*inode_id) : std::nullopt;
  };
  if (!file_system.origins.is_enabled() || !find_permissions() ||
      is_own_thread(thread_id))
    co_return std::nullopt;
  const Result<SystemCall> call =
      co_await file_system.inspector.wait_for_call(thread_id);
  if (!is_one_of(call, kCheckingCalls)) co_return std::nullopt;
  COUNT_EVENT("fuse.permission_cache_hit");
  // A recall can have arrived during the inspection.
  co_return find_permissions();
}

}  // namespace arenafs::fuse
