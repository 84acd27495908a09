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

  TransferPool() = default;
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

  // Returns to the kernel the memory at the end of each region that no slot has
  // used since the previous call.
  void release_idle_memory();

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

  std::mutex mutex_;
  std::vector<Region> regions_;
};

}  // namespace arenafs
