#include "preload/process_state.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "preload/block_attachments.h"
#include "preload/fork_deferral.h"

// Only the arenafs executable defines it.
extern "C" __attribute__((weak, visibility("default")))
const bool kArenafsRefusesPreload;

// Part of glibc's ABI. Unlike pthread_cleanup_push(3), they allow a longjmp(3).
extern "C" void push_cleanup_handler(
    _pthread_cleanup_buffer* buffer, void (*handler)(void*),
    void* argument) __asm__("_pthread_cleanup_push");
extern "C" void pop_cleanup_handler(
    _pthread_cleanup_buffer* buffer,
    int must_execute) __asm__("_pthread_cleanup_pop");

namespace arenafs::preload {
namespace {

// A new mount is found after this many calls on other file systems, and this
// much time.
constexpr uint32_t kRefreshCallCount = 1024;
constexpr int64_t kRefreshIntervalNs = 1'000'000'000;

// Only the pages of those in use take memory.
constinit std::array<ProcessState, 64> process_states;
// The states from this index on have never been used.
constinit std::atomic<size_t> used_state_count;
__attribute__((
    tls_model("initial-exec"))) constinit thread_local size_t last_state_index;
// Zero while the library serves no calls.
constinit std::atomic<pid_t> owner_process_id;
// The kernel clears it in a child with its own memory, even without the
// handlers of fork(2). Not null while the library serves calls.
constinit std::atomic<bool>* is_memory_owned = nullptr;

// Identifies the calling thread.
const void* get_thread_key() { return &last_state_index; }

bool try_lock(ProcessState& state) {
  const void* owner = state.owner;
  return owner == nullptr &&
         state.owner.compare_exchange_strong(owner, get_thread_key());
}

// Requires the lock of `state`.
void complete_reset(ProcessState& state) {
  if (!state.needs_reset || get_verified_process_id() == 0) return;
  const int saved_errno = errno;
  state.needs_reset = false;
  state.release_resources();
  errno = saved_errno;
}

// If a reset has found the state locked, either it or this function completes
// it.
void unlock_state(ProcessState& state) {
  do {
    complete_reset(state);
    state.owner = nullptr;
  } while (state.needs_reset && get_verified_process_id() != 0 &&
           try_lock(state));
}

// In a child with its own memory, where the other threads do not exist.
void adopt_states() {
  const int saved_errno = errno;
  owner_process_id = syscall(SYS_getpid);
  for (ProcessState& state :
       std::span(process_states).first(used_state_count)) {
    if (state.owner == get_thread_key()) continue;
    for (CachedDirectory& directory : state.directories)
      directory.descriptor.release_inherited_copy();
    state.mounts.get_watch().release_inherited_copy();
    state.owner = nullptr;
  }
  close_inherited_sockets();
  errno = saved_errno;
}

__attribute__((constructor)) void initialize_library() {
  if (&kArenafsRefusesPreload != nullptr) return;
  void* const page = map_unforked_memory(sizeof(*is_memory_owned));
  if (page == nullptr || !initialize_fork_deferrals() ||
      pthread_atfork(begin_fork, end_fork, reset_process_state) != 0)
    return;
  is_memory_owned = static_cast<std::atomic<bool>*>(page);
  *is_memory_owned = true;
  owner_process_id = syscall(SYS_getpid);
}

}  // namespace

bool ProcessState::discover_mounts() {
  if (remaining_call_count == 0) {
    if (get_verified_process_id() == 0) return false;
    if (is_fork_pending()) return !mounts.get_mounts().empty();
    remaining_call_count = kRefreshCallCount;
    if (const int64_t now_ns = read_time_ns(); now_ns >= refresh_time_ns) {
      refresh_time_ns = now_ns + kRefreshIntervalNs;
      mounts.refresh_mounts();
    }
  }
  --remaining_call_count;
  return !mounts.get_mounts().empty();
}

void ProcessState::release_directories() {
  for (CachedDirectory& directory : directories)
    directory.descriptor.release_descriptor();
}

void ProcessState::release_resources() {
  release_directories();
  mounts.clear_mounts();
  remaining_call_count = 0;
  refresh_time_ns = 0;
}

StateLock::StateLock() {
  push_cleanup_handler(&cleanup_buffer_, abandon_state, this);
  if (owner_process_id == 0) return;
  // A busy state is replaced by the first free one, so a new thread reuses that
  // of an idle thread.
  size_t index = last_state_index;
  if (!try_take_state(process_states[index])) {
    for (index = 0; !try_take_state(process_states[index]);) {
      if (++index == process_states.size()) return;
    }
    last_state_index = index;
  }
  for (size_t count = used_state_count;
       count <= index &&
       !used_state_count.compare_exchange_weak(count, index + 1);) {
  }
  complete_reset(*state_);
}

StateLock::~StateLock() {
  is_changing_ = true;
  if (ProcessState* const state = state_) {
    // A program that uses no mount has no descriptor of the library.
    if (state->use_count == 0 && state->mounts.get_watch().is_open()) {
      const int saved_errno = errno;
      state->mounts.stop_watching();
      errno = saved_errno;
    }
    unlock_state(*state);
  }
  pop_cleanup_handler(&cleanup_buffer_, /*must_execute=*/0);
}

// `state_` never names the state of a call that this one has interrupted.
bool StateLock::try_take_state(ProcessState& state) {
  if (state.owner != nullptr) return false;
  state_ = &state;
  if (try_lock(state)) return true;
  state_ = nullptr;
  return false;
}

void StateLock::abandon_state(void* argument) {
  const StateLock& lock = *static_cast<StateLock*>(argument);
  ProcessState* const state = lock.state_;
  if (state == nullptr || state->owner != get_thread_key()) return;
  if (lock.is_changing_) state->needs_reset = true;
  unlock_state(*state);
}

pid_t get_verified_process_id() {
  const pid_t process_id = syscall(SYS_getpid);
  return process_id == owner_process_id ? process_id : 0;
}

bool is_private_descriptor(int number) {
  const int saved_errno = errno;
  const auto has_number = [&](const CachedDirectory& directory) {
    return directory.descriptor.has_number(number);
  };
  const bool is_private = std::ranges::any_of(
      std::span(process_states).first(used_state_count),
      [&](const ProcessState& state) {
        return state.mounts.get_watch().has_number(number) ||
               std::ranges::any_of(state.directories, has_number);
      });
  errno = saved_errno;
  return is_private;
}

void reset_process_state() {
  if (owner_process_id == 0) return;
  const SignalDeferral deferral;
  if (!is_memory_owned->exchange(true)) adopt_states();
  detach_all_block_caches();
  if (get_verified_process_id() == 0) return;
  for (ProcessState& state :
       std::span(process_states).first(used_state_count)) {
    state.needs_reset = true;
    if (try_lock(state)) unlock_state(state);
  }
}

}  // namespace arenafs::preload
