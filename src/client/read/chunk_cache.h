#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/buffer.h"
#include "base/lru_cache.h"
#include "runtime/scheduler.h"

namespace arenafs {

// Keeps the most often read chunks of extents, in the memory that writes and
// readahead have not needed recently. A chunk replaces another only if it is
// read more often, so a scan evicts nothing. See journal/data-cache.md.
class ChunkCache {
 public:
  static constexpr uint64_t kChunkSize = kMiB;

  // (nonce, root checksum) of the extent, and the chunk's offset in it.
  using Key = std::pair<std::pair<uint64_t, uint64_t>, uint64_t>;

  // `limit` bounds this cache and the usage of others together.
  ChunkCache(Scheduler& scheduler, uint64_t limit);

  // Counts a read if the chunk is present. Valid until the next other call.
  const Buffer* find_chunk(const Key& key);
  // Counts a read of an absent chunk. Returns whether to insert it, which takes
  // at least `min_read_count` recent reads.
  bool record_miss(const Key& key, uint32_t min_read_count);
  void insert_chunk(const Key& key, Buffer chunk);
  void reset_read_count(const Key& key) { read_counts_.erase(key); }

  // Call it whenever the memory that others use has grown.
  void record_other_usage(uint64_t used_size);
  void set_limit(uint64_t limit) {
    limit_ = limit;
    record_other_usage(0);
  }

 private:
  // Returns the chunk's new count.
  uint32_t count_read(const Key& key);

  Scheduler& scheduler_;
  uint64_t limit_;
  LruCache<Key, Buffer> chunks_;
  // Halved at regular intervals of reads.
  absl::flat_hash_map<Key, uint32_t> read_counts_;
  uint64_t reads_since_halving_ = 0;
  // The highest usage of others in the current period and in the previous one.
  std::array<uint64_t, 2> peak_usages_{};
  int64_t period_index_ = 0;
};

}  // namespace arenafs
