#pragma once

#include <sys/types.h>

#include <array>
#include <memory>
#include <optional>
#include <string_view>

#include "base/lru_cache.h"
#include "runtime/synchronization.h"
#include "system/descriptor.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// The references to directories that a system call can leave without OPENDIR.
// Each value includes the preceding ones.
enum class Retention {
  kNone,
  // To a directory whose permissions the call checks, as chdir does.
  kSearchedDirectory,
  // Also to an entry of such a directory, as open with O_PATH does. The value
  // for every call that is not known to retain less.
  kEntry,
};

// The system call in which a thread sleeps.
struct SystemCall {
  // -1 outside a call.
  int64_t number = -1;
  Retention retention = Retention::kEntry;
  std::array<uint64_t, 6> arguments{};
  uint64_t program_counter = 0;
  // False in the result of a failed inspection.
  bool is_known = true;
};

// Whether `call` is an access(2) with W_OK.
bool is_write_test(const SystemCall& call);

// Parses the text of /proc/PID/syscall. Returns nothing for a running thread.
std::optional<SystemCall> parse_system_call(std::string_view text);

// Returns false for Linux 6.12 to 6.17, except 6.12.54 and its updates. Their
// scheduler keeps a sleeping thread queued, and a read of its /proc/PID/syscall
// then waits for a tick, or until the thread wakes.
bool supports_call_inspection(std::string_view kernel_release);
// The same for the running kernel.
bool can_inspect_calls();

// Finds the system call behind a request, which FUSE does not report.
class CallInspector {
 public:
  explicit CallInspector(SystemRuntime& runtime) : runtime_(runtime) {}

  // Returns nothing if the thread is running or runnable.
  //
  // Errors:
  //   kNotFound: the thread has exited.
  //   kIoError:  /proc does not show its call.
  //   kTimeout:  /proc has blocked for 1 s. See supports_call_inspection().
  Task<Result<std::optional<SystemCall>>> read_call(pid_t thread_id);
  // As read_call(), but waits without a timeout until the thread sleeps.
  // Requires that it has an unanswered request.
  Task<Result<SystemCall>> wait_for_call(pid_t thread_id);
  // The same for any kernel. The call is not known after an error or `timeout`.
  Task<SystemCall> try_wait_for_call(pid_t thread_id, Duration timeout);

 private:
  // About 100 descriptors.
  static constexpr uint64_t kFileCacheSize = 10 * kKiB;
  static constexpr uint64_t kMaxReaderCount = 32;

  // As read_call(), without the timeout.
  Task<Result<std::optional<SystemCall>>> sample_call(pid_t thread_id);

  SystemRuntime& runtime_;
  LruCache<pid_t, std::shared_ptr<Descriptor>> files_{kFileCacheSize};
  Semaphore readers_{runtime_, kMaxReaderCount};
};

}  // namespace arenafs::fuse
