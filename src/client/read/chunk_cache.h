#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/buffer.h"
#include "base/lru_cache.h"
#include "protocol/types.pb.h"
#include "runtime/scheduler.h"

namespace arenafs {

// (nonce, root checksum).
using ExtentKey = std::pair<uint64_t, uint64_t>;

inline ExtentKey get_extent_key(const proto::Extent& extent) {
  return {extent.nonce(), extent.root_checksum()};
}

// Keeps the most often read chunks of extents, in the memory that blocks leave
// free and that writes and readahead have not needed recently. A chunk replaces
// another only if it is read more often, so a scan evicts nothing. See
// journal/data-cache.md.
class ChunkCache {
 public:
  static constexpr uint64_t kChunkSize = kMiB;

  // The extent, and the chunk's offset in it.
  using Key = std::pair<ExtentKey, uint64_t>;

  // Returns zero for a chunk that is too short for this cache.
  static uint64_t get_chunk_size(const proto::Extent& extent,
                                 uint64_t chunk_start);

  // `limit` bounds this cache and the usage of others together.
  ChunkCache(Scheduler& scheduler, uint64_t limit);

  // Counts a read if the chunk is present. Valid until the next other call.
  const Buffer* find_chunk(const Key& key);
  // Counts a read of an absent chunk. Returns whether to insert it, which takes
  // at least `min_read_count` recent reads.
  bool record_miss(const Key& key, uint32_t min_read_count);
  // Whether to insert `chunk_count` chunks with `read_count` recent reads each.
  bool should_admit(uint64_t chunk_count, uint64_t read_count) const;
  bool has_chunk(const Key& key) const { return chunks_.contains(key); }
  // Returns the new count.
  uint32_t count_read(const Key& key);
  void insert_chunk(const Key& key, Buffer chunk);
  void reset_read_count(const Key& key) { read_counts_.erase(key); }

  // Call it whenever the memory that others use has grown.
  void record_other_usage(uint64_t used_size);
  void set_limit(uint64_t limit) {
    limit_ = limit;
    record_other_usage(0);
  }

  // Adds `size` to the limit, until the next call.
  void set_borrowed_size(uint64_t size);

 private:
  uint64_t get_total_limit() const { return limit_ + borrowed_size_; }

  Scheduler& scheduler_;
  uint64_t limit_;
  uint64_t borrowed_size_ = 0;
  LruCache<Key, Buffer> chunks_;
  // Halved at regular intervals of reads.
  absl::flat_hash_map<Key, uint32_t> read_counts_;
  uint64_t reads_since_halving_ = 0;
  // The highest usage of others in the current period and in the previous one.
  std::array<uint64_t, 2> peak_usages_{};
  int64_t period_index_ = 0;
};

}  // namespace arenafs
