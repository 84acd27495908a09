#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/units.h"

namespace arenafs {

// Slots of memory for bulk transfers, on huge pages. A slot is reused without
// page faults, and the lowest free one comes first, so short-lived buffers stay
// in the CPU cache. Thread-safe. See journal/data-copies.md.
class TransferPool {
 public:
  // Holds 1 MiB of data with its header or checksum table.
  static constexpr size_t kSlotSize = kMiB + 68 * kKiB;

  // Whether Buffer::allocate(size) takes a slot.
  static constexpr bool is_pooled(size_t size) {
    return size > kMiB / 2 && size <= kSlotSize;
  }

  TransferPool();
  // Memory is returned to the kernel in units of `page_size`.
  explicit TransferPool(size_t page_size) : page_size_(page_size) {}
  TransferPool(const TransferPool&) = delete;
  TransferPool& operator=(const TransferPool&) = delete;
  ~TransferPool();

  // Returns the pool of Buffer::allocate(), which is never destroyed.
  static TransferPool& get_instance();

  struct Slot {
    // Aligned to kBlockSize.
    std::byte* data;
    size_t index;
  };
  Slot acquire_slot();
  void release_slot(size_t index);

  // Returns to the kernel the memory of the slots that have been free since the
  // previous call.
  void release_idle_memory();
  // Returns to the kernel the memory of free slots beyond `max_size`.
  void limit_free_memory(uint64_t max_size);

 private:
  static constexpr size_t kHugePageSize = 2 * kMiB;
  static constexpr size_t kRegionSize = 16 * kMiB;
  static constexpr size_t kSlotsPerRegion = kRegionSize / kSlotSize;

  struct Region {
    std::byte* data;
    // Bit i is set while slot i is acquired.
    uint32_t acquired_mask = 0;
    // The slots that were in use since the last release_idle_memory().
    uint32_t recent_mask = 0;
    // The slots that can be resident.
    uint32_t resident_mask = 0;
  };

  // Requires that the slots of `slot_mask` are free and resident.
  void release_memory(Region& region, uint32_t slot_mask);

  const size_t page_size_;
  std::mutex mutex_;
  size_t free_resident_count_ = 0;
  std::vector<Region> regions_;
};

}  // namespace arenafs
