// The file data that a mount daemon shares with the processes of one domain.
// Readers take no lock and write nothing to it. See docs/preload.md.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>

#include "shared_cache/layout.h"

namespace arenafs::shared_cache {

inline constexpr uint64_t kSharedBlockSize = 64 * 1024;

// A value with one writer. Its memory can be zeroed at any time.
template <typename Value>
class SequencedValue {
 public:
  // Returns the argument for is_unchanged(). `value` is arbitrary before that.
  uint64_t load_value(Value& value) const {
    const uint64_t sequence = sequence_.load(std::memory_order_acquire);
    Words words;
    for (size_t index = 0; index < words.size(); ++index) {
      words[index] = words_[index].load(std::memory_order_relaxed);
    }
    value = std::bit_cast<Value>(words);
    return sequence;
  }
  // Whether the value has been present and the same since load_value().
  bool is_unchanged(uint64_t sequence) const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return sequence != 0 &&
           sequence_.load(std::memory_order_relaxed) == sequence;
  }

  // Precedes each change of the value, and of the memory that it describes.
  void clear_value() {
    sequence_.store(0);
    std::atomic_thread_fence(std::memory_order_release);
  }
  // `sequence` must be positive, and differ from all earlier ones.
  void store_value(const Value& value, uint64_t sequence) {
    clear_value();
    const auto words = std::bit_cast<Words>(value);
    for (size_t index = 0; index < words.size(); ++index) {
      words_[index].store(words[index], std::memory_order_relaxed);
    }
    sequence_.store(sequence, std::memory_order_release);
  }

 private:
  using Words = std::array<uint64_t, sizeof(Value) / sizeof(uint64_t)>;

  std::atomic<uint64_t> sequence_;
  std::array<std::atomic<uint64_t>, std::tuple_size_v<Words>> words_;
};

// Names bytes that never change, so no block needs invalidation.
struct ContentId {
  bool operator==(const ContentId&) const = default;

  uint64_t inode_id = 0;
  uint64_t data_version = 0;
  // The mount's. A restored store can repeat a version.
  uint64_t generation = 0;
};

// Current while it is present and the lease has not expired.
struct FileEntry {
  ContentId content;
  uint64_t size = 0;
  // A process compares it with the kernel's, because a later mount can have the
  // same device number.
  int64_t change_time_ns = 0;
  // If not zero, only `content.inode_id` is set, and the daemon should not be
  // asked for the file before this time.
  int64_t retry_time_ns = 0;
};

struct BlockEntry {
  ContentId content;
  // A multiple of kSharedBlockSize.
  uint64_t offset = 0;
  uint64_t length = 0;
  // If not zero, the reader continues the readahead unless this block is
  // cached.
  uint64_t readahead_offset = 0;
};

// The start of the memory. The buckets, the block entries and the blocks
// follow.
struct BlockCacheHeader {
  // A secret of the domain, which selects the cache in a request. Zero once the
  // cache is retired.
  std::atomic<uint64_t> token;
  // In CLOCK_BOOTTIME.
  std::atomic<int64_t> lease_expiry_ns;
  // See BlockUsage.
  std::atomic<uint8_t> usage_epoch;
  alignas(kCacheLineSize) std::array<SequencedValue<FileEntry>, 32768> files;
};

// Every process of the domain can write it, so the daemon uses it only for
// metrics and to choose the blocks that it keeps. For each slot, a byte follows
// with the `usage_epoch` of its last read.
struct BlockUsage {
  struct alignas(kCacheLineSize) Shard {
    std::atomic<uint64_t> served_byte_count;
  };

  static size_t get_size(uint64_t slot_count) {
    return sizeof(BlockUsage) + slot_count;
  }
  std::atomic<uint8_t>& get_read_epoch(uint64_t slot) {
    return reinterpret_cast<std::atomic<uint8_t>*>(this + 1)[slot];
  }

  std::array<Shard, 64> shards;
};

struct FoundBlock {
  uint32_t slot = 0;
  uint64_t sequence = 0;
  BlockEntry entry;
};

// A view of the memory. No content of it leads to an access outside of it.
class BlockCache {
 public:
  // Each holds zero, or one more than a slot.
  using Bucket = std::array<std::atomic<uint32_t>, 8>;

  // Requires slot_count > 0, and get_size() bytes at `address`.
  BlockCache(void* address, uint64_t slot_count)
      : address_(static_cast<char*>(address)), slot_count_(slot_count) {}

  static uint64_t get_block_offset(uint64_t slot_count, uint64_t slot) {
    const uint64_t index_size =
        sizeof(BlockCacheHeader) +
        slot_count * (sizeof(Bucket) + sizeof(SequencedValue<BlockEntry>));
    return (index_size / kSharedBlockSize + 1 + slot) * kSharedBlockSize;
  }
  static uint64_t get_size(uint64_t slot_count) {
    return get_block_offset(slot_count, slot_count);
  }

  BlockCacheHeader& get_header() const {
    return *reinterpret_cast<BlockCacheHeader*>(address_);
  }
  SequencedValue<FileEntry>& get_file(uint64_t inode_id) const {
    return get_header().files[inode_id % get_header().files.size()];
  }
  // The blocks of a file have consecutive buckets.
  Bucket& get_bucket(const ContentId& content, uint64_t offset) const {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    const uint64_t hash =
        (content.inode_id * kMultiplier + content.data_version) * kMultiplier;
    return get_buckets()[((hash >> 32) + offset / kSharedBlockSize) %
                         slot_count_];
  }
  SequencedValue<BlockEntry>& get_entry(uint64_t slot) const {
    return reinterpret_cast<SequencedValue<BlockEntry>*>(get_buckets() +
                                                         slot_count_)[slot];
  }
  char* get_block(uint64_t slot) const {
    return address_ + get_block_offset(slot_count_, slot);
  }

  // Returns an entry that was current at one instant of the call, or one with a
  // future retry time. `read_time_ns` reads CLOCK_BOOTTIME.
  std::optional<FileEntry> find_file(uint64_t inode_id,
                                     const auto& read_time_ns) const {
    // A renewal follows the removal of the entries that it recalls.
    const int64_t expiry_ns =
        get_header().lease_expiry_ns.load(std::memory_order_acquire);
    const SequencedValue<FileEntry>& value = get_file(inode_id);
    FileEntry entry;
    if (!value.is_unchanged(value.load_value(entry)) ||
        entry.content.inode_id != inode_id ||
        read_time_ns() >=
            (entry.retry_time_ns != 0 ? entry.retry_time_ns : expiry_ns)) {
      return std::nullopt;
    }
    return entry;
  }

  // Returns the block at `offset` if it has at least `min_length` bytes.
  std::optional<FoundBlock> find_block(const ContentId& content,
                                       uint64_t offset,
                                       uint64_t min_length) const {
    for (const std::atomic<uint32_t>& link : get_bucket(content, offset)) {
      FoundBlock block{.slot = link.load(std::memory_order_acquire) - 1};
      if (block.slot >= slot_count_) continue;
      block.sequence = get_entry(block.slot).load_value(block.entry);
      if (block.entry.content == content && block.entry.offset == offset &&
          block.entry.length >= min_length &&
          get_entry(block.slot).is_unchanged(block.sequence)) {
        return block;
      }
    }
    return std::nullopt;
  }

  // Requires start + length <= kSharedBlockSize. Returns false if the slot was
  // reused meanwhile: `destination` then has other bytes of the domain.
  bool copy_bytes(const FoundBlock& block, uint64_t start, uint64_t length,
                  void* destination) const {
    std::memcpy(destination, get_block(block.slot) + start, length);
    return get_entry(block.slot).is_unchanged(block.sequence);
  }

 private:
  Bucket* get_buckets() const {
    return reinterpret_cast<Bucket*>(&get_header() + 1);
  }

  char* address_;
  uint64_t slot_count_;
};

}  // namespace arenafs::shared_cache
