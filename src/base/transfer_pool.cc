#include "base/transfer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <new>

namespace arenafs {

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
}

void TransferPool::release_idle_memory() {
  const auto get_end = [](uint32_t slot_mask) {
    return round_up(std::bit_width(slot_mask) * kSlotSize, kHugePageSize);
  };
  const std::scoped_lock lock(mutex_);
  for (Region& region : regions_) {
    const size_t start = get_end(region.recent_mask);
    const size_t end = get_end(region.resident_mask);
    if (start < end) madvise(region.data + start, end - start, MADV_DONTNEED);
    region.resident_mask = region.recent_mask;
    region.recent_mask = region.acquired_mask;
  }
}

}  // namespace arenafs
