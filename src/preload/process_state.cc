#include "preload/process_state.h"

#include <pthread.h>

#include <cerrno>

#include "preload/interposition.h"

// Only the arenafs executable defines it.
extern "C" __attribute__((weak, visibility("default")))
const bool kArenafsRefusesPreload;

namespace arenafs::preload {
namespace {

// The holder needs a few microseconds, unless it has been preempted.
constexpr int kSpinCount = 20'000;
constexpr int kYieldCount = 4;

constinit ProcessState process_state;
constinit std::atomic<bool> is_locked;
// Zero while the library serves no calls.
constinit std::atomic<pid_t> owner_process_id;

void handle_fork() {
  if (owner_process_id == 0) return;
  owner_process_id = syscall(SYS_getpid);
  reset_process_state();
}

__attribute__((constructor)) void initialize_library() {
  if (&kArenafsRefusesPreload == nullptr &&
      pthread_atfork(nullptr, nullptr, handle_fork) == 0) {
    owner_process_id = syscall(SYS_getpid);
  }
}

// No descriptor or mapping may lead out of a new root or namespace.
template <typename Function, typename... Arguments>
int change_environment(Function function, Arguments... arguments) {
  const int result = function(arguments...);
  if (result == 0) reset_process_state();
  return result;
}

}  // namespace

void ProcessState::release_directories() {
  for (CachedDirectory& directory : directories) {
    if (directory.user_count == 0) directory.descriptor.release_descriptor();
  }
}

void ProcessState::release_resources() {
  release_directories();
  mounts.clear_mounts();
  remaining_call_count = 0;
}

StateLock::StateLock() {
  if (owner_process_id == 0) return;
  for (int count = 0; count < kSpinCount + kYieldCount; ++count) {
    if (!is_locked.load(std::memory_order_relaxed) &&
        !is_locked.exchange(true, std::memory_order_acquire)) {
      state_ = &process_state;
      return;
    }
    if (count >= kSpinCount) syscall(SYS_sched_yield);
  }
}

StateLock::~StateLock() {
  if (state_ != nullptr) is_locked.store(false, std::memory_order_release);
}

pid_t get_verified_process_id() {
  const pid_t process_id = syscall(SYS_getpid);
  return process_id == owner_process_id ? process_id : 0;
}

void reset_process_state() {
  if (get_verified_process_id() == 0) return;
  const int saved_errno = errno;
  const StateLock lock;
  if (lock.get_state() != nullptr) {
    lock.get_state()->release_resources();
  } else {
    owner_process_id = 0;
  }
  errno = saved_errno;
}

extern "C" int wrap_unshare(int flags) {
  return change_environment(GET_NEXT_FUNCTION(wrap_unshare, unshare), flags);
}
EXPORT_FUNCTION(wrap_unshare, unshare);

extern "C" int wrap_setns(int descriptor, int type) {
  return change_environment(GET_NEXT_FUNCTION(wrap_setns, setns), descriptor,
                            type);
}
EXPORT_FUNCTION(wrap_setns, setns);

extern "C" int wrap_chroot(const char* path) {
  return change_environment(GET_NEXT_FUNCTION(wrap_chroot, chroot), path);
}
EXPORT_FUNCTION(wrap_chroot, chroot);

}  // namespace arenafs::preload
