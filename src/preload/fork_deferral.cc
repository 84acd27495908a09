#include "preload/fork_deferral.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <ctime>

namespace arenafs::preload {
namespace {

constexpr size_t kSlotCount = 128;
constexpr timespec kPollInterval{.tv_nsec = 250'000};
// A count, unlike a deadline, does not expire while the process is stopped.
constexpr int kMaxPollCount = 8000;

struct Slot {
  std::atomic<bool> is_used;
  // Forks wait while it is positive.
  std::atomic<int> remaining_poll_count;
};

// The kernel zeroes it in a child, where the other threads do not exist.
struct DeferralTable {
  std::atomic<int> pending_fork_count;
  std::array<Slot, kSlotCount> slots;
};

constinit std::atomic<DeferralTable*> deferral_table;
// By the index of the slot.
constinit std::array<PrivateDescriptor, kSlotCount> sockets;

bool decrement_if_positive(std::atomic<int>& count) {
  int value = count;
  while (value > 0 && !count.compare_exchange_weak(value, value - 1)) continue;
  return value > 0;
}

}  // namespace

bool initialize_fork_deferrals() {
  deferral_table =
      static_cast<DeferralTable*>(map_unforked_memory(sizeof(DeferralTable)));
  return deferral_table != nullptr;
}

// This and resume_deferral() each write before they read, so at least one of
// them sees the other.
void begin_fork() {
  DeferralTable* const table = deferral_table;
  if (table == nullptr) return;
  const int saved_errno = errno;
  ++table->pending_fork_count;
  // A slot that has been zero since then cannot become active.
  std::array<bool, kSlotCount> is_awaited;
  is_awaited.fill(true);
  while (true) {
    for (size_t index = 0; index < kSlotCount; ++index) {
      is_awaited[index] =
          is_awaited[index] &&
          decrement_if_positive(table->slots[index].remaining_poll_count);
    }
    if (std::ranges::count(is_awaited, true) == 0) break;
    syscall(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &kPollInterval, nullptr);
  }
  errno = saved_errno;
}

// The count is zero in the child of a signal handler that interrupted a fork.
void end_fork() {
  if (DeferralTable* const table = deferral_table)
    decrement_if_positive(table->pending_fork_count);
}

bool is_fork_pending() {
  const DeferralTable* const table = deferral_table;
  return table != nullptr && table->pending_fork_count != 0;
}

void close_inherited_sockets() {
  for (PrivateDescriptor& socket : sockets) socket.release_inherited_copy();
}

ForkDeferral::ForkDeferral() {
  DeferralTable* const table = deferral_table;
  for (size_t index = 0; table != nullptr && index < kSlotCount; ++index) {
    if (table->slots[index].is_used.exchange(true)) continue;
    slot_index_ = index;
    resume_deferral();
    return;
  }
}

ForkDeferral::~ForkDeferral() {
  if (slot_index_ == SIZE_MAX) return;
  suspend_deferral();
  deferral_table.load()->slots[slot_index_].is_used = false;
}

PrivateDescriptor& ForkDeferral::get_socket() const {
  return sockets[slot_index_];
}

void ForkDeferral::suspend_deferral() {
  is_active_ = false;
  deferral_table.load()->slots[slot_index_].remaining_poll_count = 0;
}

bool ForkDeferral::resume_deferral() {
  deferral_table.load()->slots[slot_index_].remaining_poll_count =
      kMaxPollCount;
  is_active_ = !is_fork_pending();
  return is_active_;
}

}  // namespace arenafs::preload
