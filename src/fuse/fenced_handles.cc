#include "fuse/fenced_handles.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <set>

#include "base/counter.h"
#include "fuse/descriptor_probe.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kInspectionTimeout = 1s;
constexpr Duration kProbePollInterval = 1ms;

// Returns nothing if the call is unknown, or can name either a descriptor or a
// path, as those with AT_EMPTY_PATH and those of io_uring can.
std::optional<bool> names_descriptor(const SystemCall& call) {
  // The number can be that of a 32-bit call.
  if (call.retention != Retention::kNone) return std::nullopt;
  switch (call.number) {
    case SYS_fchmod:
    case SYS_fchown:
    case SYS_fsetxattr:
    case SYS_fremovexattr:
      return true;
    case SYS_utimensat:
      if (call.arguments[1] == 0) return true;
      if ((call.arguments[3] & AT_EMPTY_PATH) != 0) return std::nullopt;
      return false;
    case SYS_fchownat:
      if ((call.arguments[4] & AT_EMPTY_PATH) != 0) return std::nullopt;
      return false;
#ifdef SYS_chmod
    case SYS_chmod:
    case SYS_chown:
    case SYS_lchown:
#endif
    case SYS_fchmodat:
    case SYS_setxattr:
    case SYS_lsetxattr:
    case SYS_removexattr:
    case SYS_lremovexattr:
      return false;
    default:
      return std::nullopt;
  }
}

// Whether the first argument of `call` is a descriptor, which can be its
// target.
bool has_descriptor_argument(const SystemCall& call) {
  // fchmodat2, setxattrat and removexattrat, also for a 32-bit program.
  constexpr auto kNewerCalls = std::to_array<int64_t>({452, 463, 466});
  return std::ranges::count(kNewerCalls, call.number) > 0 ||
         (call.retention == Retention::kNone &&
          (names_descriptor(call) == true || call.number == SYS_utimensat ||
           call.number == SYS_fchownat));
}

// Returns nothing if the descriptor cannot be copied, or is another file's.
Task<std::optional<bool>> is_descriptor_fenced(Request request, int descriptor,
                                               InodeId inode_id) {
  auto probe =
      start_descriptor_probe(request.get_context().pid, descriptor, inode_id);
  // A blocking wait would take a thread that the probe's request needs.
  while (probe.wait_for(0s) != std::future_status::ready) {
    co_await request.get_file_system().runtime.sleep_for(kProbePollInterval);
  }
  co_return probe.get();
}

// Whether one of `thread_ids` belongs to the process of `caller_id`.
bool contains_caller(const std::set<pid_t>& thread_ids, pid_t caller_id) {
  return std::ranges::any_of(thread_ids, [caller_id](pid_t thread_id) {
    const std::string path =
        fmt::format("/proc/{}/task/{}", caller_id, thread_id);
    return access(path.c_str(), F_OK) == 0;
  });
}

// Also true if the process has opened a fenced handle, which io_uring can use
// without a descriptor.
Task<bool> has_fenced_descriptor(Request request, InodeId inode_id,
                                 const std::set<pid_t>& fenced_opener_ids) {
  FileSystem& file_system = request.get_file_system();
  const pid_t caller_id = request.get_context().pid;
  const MountLocation mount = file_system.barrier.get_mount();
  bool is_opener = false;
  std::vector<int> descriptors;
  const auto inspect_caller = [&] {
    is_opener = contains_caller(fenced_opener_ids, caller_id);
    descriptors = list_descriptors(mount, inode_id, caller_id);
  };
  co_await file_system.runtime.run_blocking(inspect_caller);
  if (is_opener) co_return true;
  for (const int descriptor : descriptors) {
    const std::optional<bool> is_fenced =
        co_await is_descriptor_fenced(request, descriptor, inode_id);
    if (is_fenced != false) co_return true;
  }
  co_return false;
}

}  // namespace

Task<Result<void>> reject_fenced_descriptor(Request request, InodeId inode_id) {
  FileSystem& file_system = request.get_file_system();
  if (!file_system.is_open(inode_id)) co_return {};
  Result<void> fenced;
  std::set<pid_t> fenced_opener_ids;
  for (const OpenHandle* handle : file_system.get_handles(inode_id)) {
    Result<void> checked = file_system.client.check_generation(handle->file);
    if (!checked.has_error()) continue;
    fenced = std::move(checked);
    fenced_opener_ids.insert(handle->opener_id);
  }
  const pid_t caller_id = request.get_context().pid;
  if (!fenced.has_error() || is_own_thread(caller_id)) co_return {};

  const SystemCall call = co_await file_system.inspector.try_wait_for_call(
      caller_id, kInspectionTimeout);
  if (names_descriptor(call) == false) co_return {};
  std::optional<bool> is_fenced;
  if (has_descriptor_argument(call)) {
    is_fenced = co_await is_descriptor_fenced(
        request, static_cast<int>(call.arguments[0]), inode_id);
  }
  if (!is_fenced)
    is_fenced =
        co_await has_fenced_descriptor(request, inode_id, fenced_opener_ids);
  if (!*is_fenced) co_return {};
  COUNT_EVENT("fuse.fenced_attribute_change_refused");
  co_return fenced;
}

}  // namespace arenafs::fuse
