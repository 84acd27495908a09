#include "base/transfer_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <new>

namespace arenafs {

TransferPool::TransferPool() : TransferPool(getpagesize()) {}

TransferPool::~TransferPool() {
  for (const Region& region : regions_) {
    ::operator delete (region.data, std::align_val_t{kHugePageSize});
  }
}

TransferPool& TransferPool::get_instance() {
  static auto* const pool = new TransferPool;
  return *pool;
}

TransferPool::Slot TransferPool::acquire_slot() {
  const std::scoped_lock lock(mutex_);
  auto region = std::ranges::find_if(regions_, [](const Region& candidate) {
    return candidate.acquired_mask != (1U << kSlotsPerRegion) - 1;
  });
  if (region == regions_.end()) {
    void* data = ::operator new (kRegionSize, std::align_val_t{kHugePageSize});
    // After a failure the region has ordinary pages.
    madvise(data, kRegionSize, MADV_HUGEPAGE);
    region = regions_.insert(region, {static_cast<std::byte*>(data)});
  }
  const size_t index = std::countr_one(region->acquired_mask);
  free_resident_count_ -= (region->resident_mask >> index) & 1;
  region->acquired_mask |= 1U << index;
  region->recent_mask |= 1U << index;
  region->resident_mask |= 1U << index;
  return {region->data + index * kSlotSize,
          (region - regions_.begin()) * kSlotsPerRegion + index};
}

void TransferPool::release_slot(size_t index) {
  const std::scoped_lock lock(mutex_);
  regions_[index / kSlotsPerRegion].acquired_mask &=
      ~(1U << index % kSlotsPerRegion);
  ++free_resident_count_;
}

void TransferPool::release_idle_memory() {
  const std::scoped_lock lock(mutex_);
  for (Region& region : regions_) {
    release_memory(region, region.resident_mask & ~region.recent_mask);
    region.recent_mask = region.acquired_mask;
  }
}

void TransferPool::limit_free_memory(uint64_t max_size) {
  const std::scoped_lock lock(mutex_);
  for (auto region = regions_.rbegin();
       free_resident_count_ * kSlotSize > max_size; ++region) {
    release_memory(*region, region->resident_mask & ~region->acquired_mask);
  }
}

void TransferPool::release_memory(Region& region, uint32_t slot_mask) {
  if (slot_mask == 0) return;
  free_resident_count_ -= std::popcount(slot_mask);
  region.resident_mask &= ~slot_mask;
  // Each call covers a whole run of unused slots, so that few huge pages split.
  for (size_t first = 0; first < kSlotsPerRegion;) {
    const size_t end =
        std::min(first + std::countr_zero(region.resident_mask >> first),
                 kSlotsPerRegion);
    // A page above 4 KiB can also hold a part of the neighbouring slot.
    const size_t start_offset = round_up(first * kSlotSize, page_size_);
    const size_t end_offset = end == kSlotsPerRegion
                                  ? kRegionSize
                                  : round_down(end * kSlotSize, page_size_);
    if (end_offset > start_offset) {
      madvise(region.data + start_offset, end_offset - start_offset,
              MADV_DONTNEED);
    }
    first = end + 1;
  }
}

}  // namespace arenafs
