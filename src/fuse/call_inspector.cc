#include "fuse/call_inspector.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "base/counter.h"
#include "system/event_loop.h"

namespace arenafs::fuse {
namespace {

// A caller sleeps within microseconds of its request, unless it is preempted.
constexpr int kImmediateRetryCount = 8;
constexpr Duration kMinRetryDelay = 20us;
constexpr Duration kMaxRetryDelay = 2ms;
constexpr Duration kWaitInterval = 100ms;
constexpr Duration kReadTimeout = 1s;

// The calls that take a path or check permissions, with Retention::kNone.
constexpr auto kNonRetainingCalls = std::to_array<int64_t>({
    // clang-format off
    SYS_newfstatat, SYS_statx, SYS_fstat, SYS_statfs, SYS_faccessat,
    SYS_faccessat2, SYS_readlinkat, SYS_execve, SYS_execveat, SYS_fchdir,
    SYS_mkdirat, SYS_mknodat, SYS_symlinkat, SYS_linkat, SYS_unlinkat,
    SYS_renameat, SYS_renameat2, SYS_truncate, SYS_fchmod, SYS_fchmodat,
    SYS_fchown, SYS_fchownat, SYS_utimensat, SYS_getxattr, SYS_lgetxattr,
    SYS_fgetxattr, SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, SYS_listxattr,
    SYS_llistxattr, SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr,
    SYS_bind, SYS_connect,
#ifdef __x86_64__
    SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_creat, SYS_mkdir,
    SYS_mknod, SYS_symlink, SYS_link, SYS_unlink, SYS_rmdir, SYS_rename,
    SYS_chmod, SYS_chown, SYS_lchown, SYS_utime, SYS_utimes,
#endif
    // clang-format on
});

// The fields of /proc/PID/syscall.
enum Field {
  kNumber = 0,
  kFirstArgument = 1,
  kSecondArgument = 2,
  kThirdArgument = 3,
  kStackPointer = 7,
  kProgramCounter = 8,
  kFieldCount = 9,
};

Retention get_open_retention(uint64_t flags) {
  return (flags & O_PATH) != 0 ? Retention::kEntry : Retention::kNone;
}

Retention get_retention(int64_t number,
                        const std::array<uint64_t, kFieldCount>& values) {
  // A 32-bit program has other numbers. A kernel thread, such as a worker of
  // io_uring, has a meaningless number and a stack pointer of zero.
  if (values[kStackPointer] <= UINT32_MAX) return Retention::kEntry;
  switch (number) {
#ifdef __x86_64__
    case SYS_open:
      return get_open_retention(values[kSecondArgument]);
#endif
    case SYS_openat:
      return get_open_retention(values[kThirdArgument]);
    case SYS_openat2:
      return Retention::kEntry;
    case SYS_chdir:
      return Retention::kSearchedDirectory;
    default:
      return std::ranges::count(kNonRetainingCalls, number) > 0
                 ? Retention::kNone
                 : Retention::kEntry;
  }
}

// Through `int 0x80`, a 64-bit program calls open, mount and fchmod with the
// native numbers of fstat, access and lchown.
bool may_be_32_bit_call([[maybe_unused]] pid_t thread_id,
                        [[maybe_unused]] const SystemCall& call) {
#ifdef __x86_64__
  if (call.number == SYS_fstat || call.number == SYS_access ||
      call.number == SYS_lchown) {
    constexpr uint16_t kSyscallInstruction = 0x050f;
    uint16_t instruction = 0;
    const iovec local{&instruction, sizeof(instruction)};
    const iovec remote{
        reinterpret_cast<void*>(call.program_counter - sizeof(instruction)),
        sizeof(instruction)};
    process_vm_readv(thread_id, &local, 1, &remote, 1, 0);
    return instruction != kSyscallInstruction;
  }
#endif
  return false;
}

// Opens `file` if it is null, or belongs to an earlier thread with this ID.
Result<std::optional<SystemCall>> read_call_file(
    pid_t thread_id, std::shared_ptr<Descriptor>& file) {
  std::array<char, 256> text;
  ssize_t size = file ? pread(file->get(), text.data(), text.size(), 0) : -1;
  if (size < 0) {
    const std::string path =
        fmt::format("/proc/{0}/task/{0}/syscall", thread_id);
    file =
        std::make_shared<Descriptor>(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    size = pread(file->get(), text.data(), text.size(), 0);
  }
  if (size < 0) {
    const bool has_exited = kill(thread_id, 0) != 0 && errno == ESRCH;
    return make_error(has_exited ? ErrorCode::kNotFound : ErrorCode::kIoError,
                      "cannot read /proc/{}/syscall", thread_id);
  }
  std::optional<SystemCall> call =
      parse_system_call(std::string_view(text.data(), size));
  if (call && may_be_32_bit_call(thread_id, *call)) {
    call->retention = Retention::kEntry;
  }
  return call;
}

template <typename Value>
struct PendingResult {
  explicit PendingResult(Scheduler& scheduler) : completed(scheduler) {}

  Condition completed;
  std::optional<Result<Value>> result;
};

template <typename Value>
Task<void> store_result(Task<Result<Value>> inspection,
                        std::shared_ptr<PendingResult<Value>> pending) {
  pending->result = co_await inspection;
  pending->completed.notify_all();
}

// `inspection` continues after `timeout`.
template <typename Value>
Task<Result<Value>> limit_inspection(SystemRuntime& runtime,
                                     Task<Result<Value>> inspection,
                                     Duration timeout) {
  const auto pending = std::make_shared<PendingResult<Value>>(runtime);
  runtime.spawn(store_result(std::move(inspection), pending));
  // Short waits make a pause of the daemon count as one of them.
  for (; !pending->result && timeout > Duration::zero();
       timeout -= kWaitInterval) {
    co_await pending->completed.wait(runtime.get_time() + kWaitInterval);
  }
  if (pending->result) co_return std::move(*pending->result);
  co_return make_error(ErrorCode::kTimeout, "/proc does not show a call");
}

}  // namespace

bool supports_call_inspection(std::string_view kernel_release) {
  const std::string release(kernel_release);
  const auto is_in_range = [&](const char* first, const char* end) {
    return strverscmp(release.c_str(), first) >= 0 &&
           strverscmp(release.c_str(), end) < 0;
  };
  return !is_in_range("6.12", "6.12.54") && !is_in_range("6.13", "6.18");
}

bool can_inspect_calls() {
  utsname system{};
  return uname(&system) == 0 && supports_call_inspection(system.release);
}

bool is_write_test(const SystemCall& call) {
  // The number of a call with this retention can be meaningless.
  if (call.retention == Retention::kEntry) return false;
#ifdef __x86_64__
  if (call.number == SYS_access) return (call.arguments[1] & W_OK) != 0;
#endif
  return (call.number == SYS_faccessat || call.number == SYS_faccessat2) &&
         (call.arguments[2] & W_OK) != 0;
}

std::optional<SystemCall> parse_system_call(std::string_view text) {
  if (text.starts_with("running")) return std::nullopt;
  const absl::InlinedVector<absl::string_view, kFieldCount> fields =
      absl::StrSplit(absl::string_view(text.data(), text.size()), ' ');
  SystemCall call;
  if (fields.size() != kFieldCount ||
      !absl::SimpleAtoi(fields[kNumber], &call.number)) {
    return SystemCall();
  }
  std::array<uint64_t, kFieldCount> values{};
  for (size_t index = kFirstArgument; index < kFieldCount; ++index) {
    if (!absl::SimpleHexAtoi(fields[index], &values[index])) return call;
  }
  call.retention = get_retention(call.number, values);
  std::copy_n(&values[kFirstArgument], call.arguments.size(),
              call.arguments.begin());
  call.program_counter = values[kProgramCounter];
  return call;
}

Task<Result<std::optional<SystemCall>>> CallInspector::read_call(
    pid_t thread_id) {
  return limit_inspection(runtime_, sample_call(thread_id), kReadTimeout);
}

Task<Result<std::optional<SystemCall>>> CallInspector::sample_call(
    pid_t thread_id) {
  const Semaphore::Permit permit = co_await readers_.acquire();
  std::shared_ptr<Descriptor> file;
  if (const auto* cached = files_.find(thread_id)) file = *cached;
  const std::shared_ptr<Descriptor> cached_file = file;
  Result<std::optional<SystemCall>> call = std::optional<SystemCall>();
  // The kernel waits for a thread that was preempted while it began to sleep.
  runtime_.get_event_loop().call_unlocked(CallDuration::kUsuallyShort, [&] {
    call = read_call_file(thread_id, file);
  });
  if (file != cached_file) files_.insert(thread_id, file, /*heap_size=*/0);
  co_return std::move(call);
}

Task<Result<SystemCall>> CallInspector::wait_for_call(pid_t thread_id) {
  Duration delay = kMinRetryDelay;
  for (int retry_count = 0;; ++retry_count) {
    CO_ASSIGN_OR_RETURN(const std::optional<SystemCall> call,
                        co_await sample_call(thread_id));
    if (call) co_return *call;
    if (retry_count < kImmediateRetryCount) {
      COUNT_EVENT("fuse.inspection_repeated");
      // This thread may have preempted the caller.
      runtime_.get_event_loop().call_unlocked(CallDuration::kUsuallyShort,
                                              [] { sched_yield(); });
      co_await runtime_.yield();
    } else {
      COUNT_EVENT("fuse.inspection_delayed");
      co_await runtime_.sleep_for(delay);
      delay = std::min(2 * delay, kMaxRetryDelay);
    }
  }
}

Task<SystemCall> CallInspector::try_wait_for_call(pid_t thread_id,
                                                  Duration timeout) {
  const Result<SystemCall> call =
      co_await limit_inspection(runtime_, wait_for_call(thread_id), timeout);
  co_return call.has_error() ? SystemCall{.is_known = false} : call.get_value();
}

}  // namespace arenafs::fuse
