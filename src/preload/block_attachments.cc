#include "preload/block_attachments.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "preload/descriptor_transfer.h"
#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

using shared_cache::BlockCache;
using shared_cache::BlockUsage;

constexpr int64_t kAttachIntervalNs = 1'000'000'000;

struct DeviceState {
  // Zero if the element is unused.
  std::atomic<uint64_t> device;
  std::atomic<const BlockAttachment*> attachment;
  // The thread that raises it attaches.
  std::atomic<int64_t> next_attach_time_ns;
};

// The kernel zeroes it in a child, even of a raw clone(2).
struct AttachmentTable {
  std::array<DeviceState, 256> devices;
  // Never reused, because a reader can be paused for any time.
  std::array<BlockAttachment, 1024> attachments;
  std::atomic<size_t> attachment_count;
};

constinit std::atomic<AttachmentTable*> attachment_table;

void* map_memory(void* address, size_t size, int protection, int flags,
                 int descriptor = -1) {
  const int64_t result =
      syscall(SYS_mmap, address, size, protection, flags, descriptor, off_t{0});
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return result == -1 ? nullptr : reinterpret_cast<void*>(result);
}

AttachmentTable* get_attachment_table() {
  AttachmentTable* table = attachment_table.load(std::memory_order_acquire);
  if (table != nullptr) return table;
  auto* const created = static_cast<AttachmentTable*>(
      map_memory(nullptr, sizeof(*table), PROT_READ | PROT_WRITE,
                 MAP_PRIVATE | MAP_ANONYMOUS));
  if (created == nullptr) return nullptr;
  if (syscall(SYS_madvise, created, sizeof(*table), MADV_WIPEONFORK) == 0 &&
      attachment_table.compare_exchange_strong(table, created)) {
    return created;
  }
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

bool attach_cache(int descriptor, BlockAttachment& attachment) {
  // The mapping would take address space that the program has counted on.
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY) {
    return false;
  }
  shared_cache::AttachArgument argument;
  std::array<int, 2> descriptors{};
  if (!request_descriptors(descriptor, shared_cache::kAttachCommand, &argument,
                           argument.transfer, descriptors)) {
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
    attachment = {memory, static_cast<BlockUsage*>(usage), slot_count};
    return true;
  }
  if (memory != nullptr) syscall(SYS_munmap, memory, size);
  if (usage != nullptr) syscall(SYS_munmap, usage, usage_size);
  return false;
}

void detach_device(DeviceState& state, const BlockAttachment* attachment) {
  if (attachment == nullptr ||
      !state.attachment.compare_exchange_strong(attachment, nullptr)) {
    return;
  }
  map_memory(attachment->memory, BlockCache::get_size(attachment->slot_count),
             PROT_READ,
             MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE);
}

}  // namespace

const BlockAttachment* get_block_attachment(int descriptor,
                                            const CheckedDescriptor& file) {
  AttachmentTable* const table = get_attachment_table();
  DeviceState* const state =
      table == nullptr ? nullptr : get_device_state(*table, file.device);
  if (state == nullptr) return nullptr;
  if (const BlockAttachment* attachment = state->attachment) return attachment;
  const int64_t now_ns = read_time_ns();
  int64_t attach_time_ns = state->next_attach_time_ns;
  BlockAttachment attachment;
  if (now_ns < attach_time_ns ||
      !state->next_attach_time_ns.compare_exchange_strong(attach_time_ns,
                                                          INT64_MAX)) {
    return nullptr;
  }
  if (table->attachment_count <
          table->attachments.size() - table->devices.size() &&
      attach_cache(descriptor, attachment)) {
    state->attachment =
        &(table->attachments[table->attachment_count++] = attachment);
  }
  state->next_attach_time_ns = now_ns + kAttachIntervalNs;
  return state->attachment;
}

void detach_block_cache(uint64_t device, const BlockAttachment* attachment) {
  detach_device(*get_device_state(*attachment_table, device), attachment);
}

void detach_all_block_caches() {
  AttachmentTable* const table = attachment_table;
  if (table == nullptr) return;
  for (DeviceState& state : table->devices) {
    detach_device(state, state.attachment);
  }
}

}  // namespace arenafs::preload
