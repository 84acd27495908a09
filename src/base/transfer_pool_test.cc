#include "base/transfer_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/buffer.h"

namespace arenafs {
namespace {

constexpr size_t kSlotSize = TransferPool::kSlotSize;

std::vector<TransferPool::Slot> fill_slots(TransferPool& pool, size_t count) {
  std::vector<TransferPool::Slot> slots;
  for (size_t index = 0; index < count; ++index) {
    slots.push_back(pool.acquire_slot());
    std::fill_n(slots.back().data, kSlotSize,
                static_cast<std::byte>(index + 1));
  }
  return slots;
}

bool is_intact(const TransferPool::Slot& slot) {
  return std::count(slot.data, slot.data + kSlotSize,
                    static_cast<std::byte>(slot.index + 1)) == kSlotSize;
}

bool is_resident(const TransferPool::Slot& slot) {
  unsigned char status = 0;
  EXPECT_EQ(mincore(slot.data, kBlockSize, &status), 0);
  return (status & 1) != 0;
}

TEST(TransferPoolTest, SlotsAreDisjointAndTheLowestIsReused) {
  TransferPool pool;
  const std::vector<TransferPool::Slot> slots = fill_slots(pool, 40);
  EXPECT_TRUE(std::ranges::all_of(slots, is_intact));
  pool.release_slot(slots[17].index);
  pool.release_slot(slots[33].index);
  EXPECT_EQ(pool.acquire_slot().data, slots[17].data);
  EXPECT_EQ(pool.acquire_slot().data, slots[33].data);
}

TEST(TransferPoolTest, ReleasesOnlyIdleMemory) {
  TransferPool pool;
  const std::vector<TransferPool::Slot> slots = fill_slots(pool, 30);
  for (const TransferPool::Slot& slot : slots) {
    if (slot.index != 1 && slot.index != 20) pool.release_slot(slot.index);
  }
  pool.release_idle_memory();
  EXPECT_TRUE(std::ranges::all_of(slots, is_resident));
  pool.release_idle_memory();
  EXPECT_FALSE(is_resident(slots[4]));
  EXPECT_FALSE(is_resident(slots[29]));
  EXPECT_TRUE(is_intact(slots[1]));
  EXPECT_TRUE(is_intact(slots[20]));
}

TEST(TransferPoolTest, KeepsLargePagesThatOverlapAnAcquiredSlot) {
  TransferPool pool(/*page_size=*/64 * kKiB);
  const std::vector<TransferPool::Slot> slots = fill_slots(pool, 3);
  pool.release_slot(slots[0].index);
  pool.release_slot(slots[2].index);
  pool.limit_free_memory(0);
  EXPECT_FALSE(is_resident(slots[0]));
  EXPECT_NE(*(slots[1].data - 1), std::byte{0});
  EXPECT_NE(*slots[2].data, std::byte{0});
}

TEST(TransferPoolTest, LimitsFreeMemoryAtOnce) {
  TransferPool pool;
  const std::vector<TransferPool::Slot> slots = fill_slots(pool, 45);
  for (const TransferPool::Slot& slot : slots) {
    if (slot.index != 40) pool.release_slot(slot.index);
  }
  pool.limit_free_memory(44 * kSlotSize);
  EXPECT_TRUE(std::ranges::all_of(slots, is_resident));
  pool.limit_free_memory(20 * kSlotSize);
  EXPECT_TRUE(is_resident(slots[0]));
  EXPECT_FALSE(is_resident(slots[16]));
  EXPECT_TRUE(is_intact(slots[40]));
  pool.limit_free_memory(0);
  EXPECT_FALSE(is_resident(slots[0]));
}

TEST(TransferPoolTest, BufferReportsTheStorageThatItRetains) {
  EXPECT_EQ(Buffer::allocate(kMiB).get_slice(5, 1).get_storage_size(),
            kSlotSize);
  EXPECT_EQ(Buffer::allocate(100).get_storage_size(), 100U);
  EXPECT_EQ(Buffer::allocate(2 * kMiB).get_storage_size(), 2 * kMiB);
}

}  // namespace
}  // namespace arenafs
