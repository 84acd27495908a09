// The sleep of a pool's idle thread. std::atomic::wait() has no timeout.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

#include "base/units.h"

namespace arenafs {

// A pool's thread exits after this time without work.
inline constexpr std::chrono::seconds kIdleThreadTimeout = 10s;

// Sleeps while `state` is `idle_state`. After kIdleThreadTimeout, changes it to
// `exited_state` and returns false.
template <typename State>
bool wait_for_work(std::atomic<State>& state, State idle_state,
                   State exited_state) {
  static_assert(sizeof(state) == sizeof(int));
  constexpr timespec kTimeout{.tv_sec = kIdleThreadTimeout.count()};
  while (state == idle_state) {
    if (syscall(SYS_futex, &state, FUTEX_WAIT_PRIVATE,
                static_cast<int>(idle_state), &kTimeout) != 0 &&
        errno == ETIMEDOUT) {
      return !state.compare_exchange_strong(idle_state, exited_state);
    }
  }
  return true;
}

// Ends wait_for_work() after a change of `state`.
template <typename State>
void wake_worker(std::atomic<State>& state) {
  syscall(SYS_futex, &state, FUTEX_WAKE_PRIVATE, 1);
}

}  // namespace arenafs
