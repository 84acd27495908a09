#include "fuse/shared_reads/block_store.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

namespace arenafs::fuse {
namespace {

using shared_cache::kSharedBlockSize;

class BlockStoreTest : public testing::Test {
 protected:
  static constexpr uint64_t kSlotCount = 64;

  // Fills the block with the low byte of `inode_id`.
  void add_block(uint64_t inode_id, bool is_stream) {
    const shared_cache::BlockEntry entry{{inode_id}, 0, kSharedBlockSize};
    const auto reservation =
        store_->reserve_slot(entry, is_stream, [] { return true; });
    ASSERT_TRUE(reservation);
    std::memset(store_->get_cache().get_block(reservation->slot),
                static_cast<uint8_t>(inode_id), kSharedBlockSize);
    store_->publish_block(*reservation, entry);
  }
  std::optional<shared_cache::FoundBlock> find_block(uint64_t inode_id) const {
    return store_->get_cache().find_block({inode_id}, 0, kSharedBlockSize);
  }

  std::unique_ptr<BlockStore> store_ =
      std::move(BlockStore::create_store(kSlotCount, /*token=*/1).get_value());
};

TEST_F(BlockStoreTest, ScanEvictsNoRetainedBlock) {
  add_block(1, /*is_stream=*/false);
  add_block(2, /*is_stream=*/true);
  add_block(2, /*is_stream=*/true);
  for (uint64_t id = 3; id < 10 * kSlotCount; ++id) add_block(id, true);
  EXPECT_TRUE(find_block(1) && find_block(2));
  EXPECT_FALSE(find_block(3));
  EXPECT_EQ(store_->get_memory_size(),
            shared_cache::BlockCache::get_block_offset(kSlotCount,
                                                       kSlotCount / 2 + 2));
}

TEST_F(BlockStoreTest, CopyFailsAfterRelease) {
  add_block(1, /*is_stream=*/false);
  const auto block = find_block(1);
  ASSERT_TRUE(block && store_->release_block());
  char byte = 0;
  EXPECT_FALSE(store_->get_cache().copy_bytes(*block, 0, 1, &byte));
  EXPECT_FALSE(store_->release_block());
}

TEST_F(BlockStoreTest, ReleasedSlotIsReusedOnlyAfterItIsFreed) {
  add_block(1, /*is_stream=*/false);
  ASSERT_TRUE(store_->release_block());
  const std::vector<uint32_t> slots = store_->get_unfreed_slots();
  add_block(2, /*is_stream=*/false);
  store_->free_blocks(slots);
  store_->reuse_slots(slots.size());
  add_block(3, /*is_stream=*/false);
  EXPECT_EQ(*store_->get_cache().get_block(find_block(2).value().slot), 2);
  EXPECT_EQ(std::vector{find_block(3).value().slot}, slots);
}

TEST_F(BlockStoreTest, DestructionFreesTheIndex) {
  add_block(1, /*is_stream=*/false);
  const Descriptor descriptor(dup(store_->get_descriptor()));
  store_.reset();
  struct stat status {};
  ASSERT_EQ(fstat(descriptor.get(), &status), 0);
  EXPECT_EQ(status.st_blocks, 0);
}

TEST_F(BlockStoreTest, FileEntryEndsWithLeaseOrRemoval) {
  const shared_cache::BlockCache& cache = store_->get_cache();
  cache.get_header().lease_expiry_ns = 10;
  store_->publish_file({.content = {7}});
  EXPECT_TRUE(cache.find_file(7, [] { return 9; }));
  EXPECT_FALSE(cache.find_file(7, [] { return 10; }));
  EXPECT_FALSE(
      cache.find_file(7 + cache.get_header().files.size(), [] { return 9; }));
  store_->remove_file(7);
  EXPECT_FALSE(cache.find_file(7, [] { return 9; }));
}

// The copy races with the writer by design, as in any sequence lock.
#ifndef __SANITIZE_THREAD__
TEST_F(BlockStoreTest, ReaderNeverAcceptsAnotherBlock) {
  constexpr uint64_t kInodeCount = 2 * kSlotCount;
  add_block(1, /*is_stream=*/false);
  const std::jthread writer([this](const std::stop_token& stop) {
    for (uint64_t count = 0; !stop.stop_requested(); ++count) {
      add_block(1 + count % kInodeCount, /*is_stream=*/false);
    }
  });
  std::vector<uint8_t> bytes(kSharedBlockSize);
  for (uint64_t count = 0, copy_count = 0; copy_count < 5000; ++count) {
    const uint64_t id = 1 + count % kInodeCount;
    const auto block = find_block(id);
    if (!block || !store_->get_cache().copy_bytes(*block, 0, bytes.size(),
                                                  bytes.data())) {
      continue;
    }
    ++copy_count;
    ASSERT_EQ(std::ranges::count(bytes, id), std::ssize(bytes));
  }
}
#endif

}  // namespace
}  // namespace arenafs::fuse
