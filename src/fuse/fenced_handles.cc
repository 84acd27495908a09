#include "fuse/fenced_handles.h"

#include <absl/hash/hash.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <set>

#include "base/counter.h"
#include "fuse/descriptor_probe.h"
#include "fuse/lost_races.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kInspectionTimeout = 1s;
constexpr Duration kProbePollInterval = 1ms;

// Returns nothing if the call is unknown, or can name either a descriptor or a
// path, as those with AT_EMPTY_PATH and those of io_uring can.
std::optional<bool> names_descriptor(const SystemCall& call) {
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
  // fchmodat2, setxattrat and removexattrat, on every architecture.
  constexpr auto kNewerCalls = std::to_array<int64_t>({452, 463, 466});
  return names_descriptor(call) == true || call.number == SYS_utimensat ||
         call.number == SYS_fchownat ||
         std::ranges::count(kNewerCalls, call.number) > 0;
}

size_t make_lookup_key(Request request, InodeId inode_id) {
  return absl::HashOf(inode_id, request.get_context().pid,
                      request.get_context().uid);
}

// After ESTALE, the kernel repeats a call by path with a new LOOKUP, and no
// call on a descriptor.
Result<void> require_path_retry(Request request, InodeId inode_id,
                                const google::protobuf::MessageLite& update) {
  FileSystem& file_system = request.get_file_system();
  const fuse_ctx& context = request.get_context();
  auto& times = file_system.race_loss_times;
  const TimePoint now = file_system.runtime.get_time();
  const size_t key = absl::HashOf(inode_id, context.pid, context.uid,
                                  update.SerializeAsString());
  const TimePoint* refusal_time = times.find(key);
  const TimePoint* lookup_time = times.find(make_lookup_key(request, inode_id));
  if (refusal_time != nullptr && lookup_time != nullptr &&
      *lookup_time > *refusal_time &&
      now < *refusal_time + kRaceRetryInterval) {
    return {};
  }
  times.insert(key, now, /*heap_size=*/0);
  return make_error(ErrorCode::kStaleInode,
                    "inode_id={} has only fenced handles", inode_id);
}

}  // namespace

bool contains_caller(const std::set<pid_t>& thread_ids, pid_t caller_id) {
  return std::ranges::any_of(thread_ids, [caller_id](pid_t thread_id) {
    const std::string path =
        fmt::format("/proc/{}/task/{}", caller_id, thread_id);
    return access(path.c_str(), F_OK) == 0;
  });
}

void record_path_access(Request request, InodeId inode_id) {
  FileSystem& file_system = request.get_file_system();
  if (!file_system.is_open(inode_id)) return;
  file_system.race_loss_times.insert(make_lookup_key(request, inode_id),
                                     file_system.runtime.get_time(),
                                     /*heap_size=*/0);
}

Task<Result<void>> reject_fenced_descriptor(
    Request request, InodeId inode_id,
    const google::protobuf::MessageLite& update) {
  FileSystem& file_system = request.get_file_system();
  if (!file_system.is_open(inode_id)) co_return {};
  Result<void> fenced;
  std::set<pid_t> fenced_opener_ids;
  bool has_live_handle = false;
  for (const OpenHandle* handle : file_system.get_handles(inode_id)) {
    Result<void> checked = file_system.client.check_generation(handle->file);
    if (checked.has_error()) {
      fenced = std::move(checked);
      fenced_opener_ids.insert(handle->opener_id);
    } else {
      has_live_handle = true;
    }
  }
  const pid_t caller_id = request.get_context().pid;
  if (!fenced.has_error() || is_own_thread(caller_id)) co_return {};

  const SystemCall call = co_await file_system.inspector.try_wait_for_call(
      caller_id, kInspectionTimeout);
  const std::optional<bool> is_descriptor_call = names_descriptor(call);
  if (is_descriptor_call == false) co_return {};
  bool is_refused = is_descriptor_call == true && !has_live_handle;
  std::optional<bool> is_fenced;
  if (!is_refused && has_descriptor_argument(call)) {
    auto probe = start_descriptor_probe(
        caller_id, static_cast<int>(call.arguments[0]), inode_id);
    // A blocking wait would take a thread that the probe's request needs.
    while (probe.wait_for(0s) != std::future_status::ready) {
      co_await file_system.runtime.sleep_for(kProbePollInterval);
    }
    is_fenced = probe.get();
  }
  if (is_fenced) {
    is_refused = *is_fenced;
  } else if (!is_refused) {
    const auto identify_caller = [&] {
      is_refused = contains_caller(fenced_opener_ids, caller_id);
    };
    co_await file_system.runtime.run_blocking(identify_caller);
    if (!is_refused && !has_live_handle)
      co_return require_path_retry(request, inode_id, update);
  }
  if (!is_refused) co_return {};
  COUNT_EVENT("fuse.fenced_attribute_change_refused");
  co_return fenced;
}

}  // namespace arenafs::fuse
