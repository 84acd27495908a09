#include "preload/private_files.h"

#include <pthread.h>
#include <sys/single_threaded.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <ctime>

#include "preload/descriptor_check.h"
#include "preload/process_state.h"

namespace arenafs::preload {
namespace {

using State = std::atomic<uint64_t>;

constexpr uint64_t kPrivateFlag = 0x1;
// The states of two descriptors cannot show that their calls overlap.
constexpr uint64_t kDuplicatedFlag = 0x2;
// The present OffsetUses have overlapped.
constexpr uint64_t kContendedFlag = 0x4;
constexpr uint64_t kWrittenFlag = 0x8;
constexpr uint64_t kStaleSizeFlags = kWrittenFlag | kDuplicatedFlag;
// The higher bits count the PrivateFileLocks and the OffsetUses. A cancelled
// call stays counted, which only sends later ones to the kernel.
constexpr uint64_t kLockUnit = 0x100;
constexpr uint64_t kUseUnit = uint64_t{1} << 32;
constexpr uint64_t kAllFlags = kLockUnit - 1;

// By descriptor. A close leaves its state, which is harmless: the number's next
// file is new, or arrives through a call that sets the state.
constinit std::array<State, 65536> states;
// No state from this index on has been used.
constinit std::atomic<int> used_state_count;
constinit std::atomic<bool> has_logged_writes;

State* find_state(int descriptor) {
  return descriptor >= 0 && descriptor < used_state_count ? &states[descriptor]
                                                          : nullptr;
}

// A child of vfork(2) has its parent's states, but other descriptors.
void set_flags(int descriptor, uint64_t flags) {
  if (static_cast<size_t>(descriptor) >= states.size() ||
      get_verified_process_id() == 0) {
    return;
  }
  for (int count = used_state_count;
       count <= descriptor &&
       !used_state_count.compare_exchange_weak(count, descriptor + 1);) {
  }
  states[descriptor] &= ~kAllFlags;
  states[descriptor] |= flags;
}

// In a child of clone(2), no thread would end a lock.
void wait_for_locks(const State& state) {
  constexpr timespec kPollInterval{.tv_nsec = 20'000};
  while (state % kUseUnit >= kLockUnit && get_verified_process_id() != 0) {
    syscall(SYS_nanosleep, &kPollInterval, nullptr);
  }
}

bool allows_access(uint64_t state, FileAccess access) {
  const bool can_overlap =
      (state & kContendedFlag) != 0 ||
      ((state & kDuplicatedFlag) != 0 && __libc_single_threaded == 0);
  return (state & kPrivateFlag) != 0 && !(access.uses_offset && can_overlap);
}

void clear_states() {
  for (int index = 0; index < used_state_count; ++index) {
    if (states[index] != 0) states[index] &= ~(kUseUnit - 1);
  }
  used_state_count = 0;
}

__attribute__((constructor)) void register_fork_handlers() {
  pthread_atfork(share_all_files, nullptr, clear_states);
}

}  // namespace

void record_open(int descriptor) { set_flags(descriptor, kPrivateFlag); }

void prepare_duplicate(int descriptor) {
  State* const state = find_state(descriptor);
  if (state == nullptr || *state == 0) return;
  *state |= kDuplicatedFlag;
  wait_for_locks(*state);
}

void record_duplicate(int descriptor, int duplicate) {
  const State* const state = find_state(descriptor);
  if (duplicate == descriptor) return;
  set_flags(duplicate,
            state == nullptr ? 0 : *state & kAllFlags & ~kContendedFlag);
}

bool has_private_files() { return used_state_count > 0; }

bool can_have_stale_size(int descriptor) {
  const State* const state = find_state(descriptor);
  return has_logged_writes && state != nullptr &&
         (*state & kStaleSizeFlags) != 0;
}

void share_all_files() {
  const int count = used_state_count;
  for (int index = 0; index < count; ++index) {
    if ((states[index] & kPrivateFlag) != 0) states[index] &= ~kPrivateFlag;
    wait_for_locks(states[index]);
  }
  if (!has_logged_writes || get_verified_process_id() == 0) return;
  for (int index = 0; index < count; ++index) {
    if (!can_have_stale_size(index)) continue;
    refresh_size(index);
    if ((states[index] & kPrivateFlag) == 0) states[index] &= ~kStaleSizeFlags;
  }
}

OffsetUse::OffsetUse(int descriptor) {
  State* const state = find_state(descriptor);
  if (state == nullptr || *state == 0) return;
  state_ = state;
  for (uint64_t value = *state; !state->compare_exchange_weak(
           value, kUseUnit + (value < kUseUnit ? value & ~kContendedFlag
                                               : value | kContendedFlag));) {
  }
  if ((*state & kContendedFlag) != 0) wait_for_locks(*state);
}

OffsetUse::~OffsetUse() {
  if (state_ != nullptr) *state_ -= kUseUnit;
}

bool is_private_file(int descriptor, FileAccess access) {
  const State* const state = find_state(descriptor);
  return state != nullptr && allows_access(*state, access);
}

PrivateFileLock::PrivateFileLock(int descriptor, FileAccess access) {
  constexpr uint64_t kAllSignals = UINT64_MAX;
  syscall(SYS_rt_sigprocmask, SIG_BLOCK, &kAllSignals, &signal_mask_,
          sizeof(signal_mask_));
  State* const state = find_state(descriptor);
  if (state == nullptr) return;
  if (access.is_write && !has_logged_writes) has_logged_writes = true;
  const uint64_t flags = access.is_write ? kWrittenFlag : 0;
  for (uint64_t value = *state; allows_access(value, access);) {
    if (state->compare_exchange_weak(value, (value | flags) + kLockUnit)) {
      state_ = state;
      return;
    }
  }
}

PrivateFileLock::~PrivateFileLock() {
  if (state_ != nullptr) *state_ -= kLockUnit;
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &signal_mask_, nullptr,
          sizeof(signal_mask_));
}

}  // namespace arenafs::preload
