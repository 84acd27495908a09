#include "preload/block_attachments.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "preload/descriptor_transfer.h"
#include "preload/process_state.h"
#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

using shared_cache::BlockCache;
using shared_cache::BlockUsage;

constexpr int64_t kAttachIntervalNs = 1'000'000'000;

// Only the thread that has left a phase may change the attachment.
enum class Phase { kUnmapped, kChanging, kAttached, kDetached };

struct DeviceState {
  // Zero if the element is unused.
  std::atomic<uint64_t> device;
  std::atomic<Phase> phase;
  BlockAttachment attachment;
  std::atomic<int64_t> next_attach_time_ns;
};

struct alignas(shared_cache::kCacheLineSize) UseCount {
  std::atomic<uint32_t> value;
};

// The kernel zeroes it in a child, even of a raw clone(2).
struct AttachmentTable {
  // Of the AttachmentUses, by the CPU on which they began.
  std::array<UseCount, 64> use_counts;
  std::array<DeviceState, 256> devices;
  // Of the calls of detach_all_block_caches().
  std::atomic<uint64_t> reset_count;
  std::atomic<uint32_t> detached_count;
};

constinit std::atomic<AttachmentTable*> attachment_table;
constinit std::atomic<bool> are_caches_disabled;

AttachmentTable* get_attachment_table() {
  AttachmentTable* table = attachment_table.load(std::memory_order_acquire);
  if (table != nullptr) return table;
  auto* const created =
      static_cast<AttachmentTable*>(map_unforked_memory(sizeof(*table)));
  if (created == nullptr ||
      attachment_table.compare_exchange_strong(table, created))
    return created;
  syscall(SYS_munmap, created, sizeof(*table));
  return table;
}

DeviceState* get_device_state(AttachmentTable& table, uint64_t device) {
  for (DeviceState& state : table.devices) {
    uint64_t found = state.device.load(std::memory_order_acquire);
    if (found == 0 && state.device.compare_exchange_strong(found, device)) {
      return &state;
    }
    if (found == device) return &state;
  }
  return nullptr;
}

// Returns null on failure. Sets `size`.
void* map_descriptor(int descriptor, int protection, size_t& size) {
  struct statx status {};
  read_cached_status(descriptor, "", status);
  size = status.stx_size;
  void* const address =
      map_memory(nullptr, size, protection, MAP_SHARED, descriptor);
  close_descriptor(descriptor);
  if (address == nullptr) return nullptr;
  syscall(SYS_madvise, address, size, MADV_DONTFORK);
  syscall(SYS_madvise, address, size, MADV_DONTDUMP);
  return address;
}

bool attach_cache(ForkDeferral& deferral, int descriptor,
                  BlockAttachment& attachment) {
  // The mapping would take address space that the program has counted on.
  rlimit limit{};
  if (are_caches_disabled || getrlimit(RLIMIT_AS, &limit) != 0 ||
      limit.rlim_cur != RLIM_INFINITY) {
    return false;
  }
  shared_cache::AttachArgument argument;
  std::array<int, 2> descriptors{};
  if (!request_descriptors(deferral, descriptor, shared_cache::kAttachCommand,
                           &argument, argument.transfer, descriptors)) {
    return false;
  }
  size_t size = 0;
  size_t usage_size = 0;
  void* const memory = map_descriptor(descriptors[0], PROT_READ, size);
  void* const usage =
      map_descriptor(descriptors[1], PROT_READ | PROT_WRITE, usage_size);
  const uint64_t slot_count = usage_size - BlockUsage::get_size(0);
  if (memory != nullptr && usage != nullptr &&
      size == BlockCache::get_size(slot_count)) {
    attachment = {memory, static_cast<BlockUsage*>(usage), slot_count,
                  geteuid()};
    return true;
  }
  if (memory != nullptr) syscall(SYS_munmap, memory, size);
  if (usage != nullptr) syscall(SYS_munmap, usage, usage_size);
  return false;
}

bool begin_change(DeviceState& state, Phase phase) {
  return state.phase == phase &&
         state.phase.compare_exchange_strong(phase, Phase::kChanging);
}

void detach_device(AttachmentTable& table, DeviceState& state) {
  if (state.phase != Phase::kAttached) return;
  const SignalDeferral deferral;
  if (!begin_change(state, Phase::kAttached)) return;
  constexpr int kFlags =
      MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  const BlockAttachment& attachment = state.attachment;
  map_memory(attachment.memory, BlockCache::get_size(attachment.slot_count),
             PROT_READ, kFlags);
  map_memory(attachment.usage, BlockUsage::get_size(attachment.slot_count),
             PROT_READ | PROT_WRITE, kFlags);
  ++table.detached_count;
  state.phase = Phase::kDetached;
}

void attach_device(AttachmentTable& table, DeviceState& state, int descriptor) {
  ForkDeferral deferral;
  if (!deferral.is_active() || !begin_change(state, Phase::kUnmapped)) return;
  const uint64_t reset_count = table.reset_count;
  state.next_attach_time_ns = read_time_ns() + kAttachIntervalNs;
  state.phase = attach_cache(deferral, descriptor, state.attachment)
                    ? Phase::kAttached
                    : Phase::kUnmapped;
  if (table.reset_count != reset_count) detach_device(table, state);
}

bool has_uses(const AttachmentTable& table) {
  return std::ranges::any_of(
      table.use_counts, [](const UseCount& count) { return count.value != 0; });
}

// A use that begins after a detachment does not get that attachment.
void unmap_detached_caches(AttachmentTable& table) {
  if (table.detached_count == 0 || has_uses(table)) return;
  for (DeviceState& state : table.devices) {
    if (!begin_change(state, Phase::kDetached)) continue;
    if (has_uses(table)) {
      state.phase = Phase::kDetached;
      return;
    }
    const BlockAttachment& attachment = state.attachment;
    syscall(SYS_munmap, attachment.memory,
            BlockCache::get_size(attachment.slot_count));
    syscall(SYS_munmap, attachment.usage,
            BlockUsage::get_size(attachment.slot_count));
    --table.detached_count;
    state.phase = Phase::kUnmapped;
  }
}

}  // namespace

AttachmentUse::AttachmentUse() {
  AttachmentTable* const table = get_attachment_table();
  if (table == nullptr) return;
  use_count_ = &table
                    ->use_counts[static_cast<unsigned>(sched_getcpu()) %
                                 table->use_counts.size()]
                    .value;
  ++*use_count_;
}

AttachmentUse::~AttachmentUse() {
  if (use_count_ == nullptr) return;
  --*use_count_;
  unmap_detached_caches(*attachment_table);
}

const BlockAttachment* AttachmentUse::get_attachment(
    int descriptor, const CheckedDescriptor& file) const {
  AttachmentTable* const table = attachment_table;
  DeviceState* const state =
      use_count_ == nullptr ? nullptr : get_device_state(*table, file.device);
  if (state == nullptr) return nullptr;
  if (state->phase == Phase::kUnmapped &&
      read_time_ns() >= state->next_attach_time_ns) {
    attach_device(*table, *state, descriptor);
  }
  if (state->phase != Phase::kAttached) return nullptr;
  if (state->attachment.uid == geteuid()) return &state->attachment;
  // The change of the credentials has bypassed libc.
  reset_process_state();
  return nullptr;
}

void detach_block_cache(uint64_t device) {
  AttachmentTable& table = *attachment_table;
  detach_device(table, *get_device_state(table, device));
}

void disable_block_caches() {
  are_caches_disabled = true;
  detach_all_block_caches();
}

void detach_all_block_caches() {
  AttachmentTable* const table = attachment_table;
  if (table == nullptr) return;
  const int saved_errno = errno;
  ++table->reset_count;
  for (DeviceState& state : table->devices) {
    if (state.device == 0) break;
    detach_device(*table, state);
  }
  unmap_detached_caches(*table);
  errno = saved_errno;
}

}  // namespace arenafs::preload
