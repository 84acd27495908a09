#pragma once

#include <memory>

#include "base/lru_cache.h"
#include "client/array/array_client.h"
#include "client/read/chunk_cache.h"
#include "protocol/extent_format.h"

namespace arenafs {

// What a read adds to the caches.
enum class CachePolicy : uint8_t {
  kNone,
  // Whole chunks that are read often.
  kChunks,
  // Also the blocks that it reads.
  kBlocks,
};

// Reads extents and verifies every byte against their root checksums (I7).
// Extents are immutable, so its caches need no invalidation.
class ExtentReader {
 public:
  ExtentReader(Runtime& runtime, ArrayClient& array, ChunkCache& chunks)
      : runtime_(runtime), array_(array), chunks_(chunks) {}

  void set_cache_capacity(uint64_t capacity) {
    tables_.set_capacity(capacity / 16);
    blocks_.set_capacity(capacity - capacity / 16);
  }

  // Returns [offset, offset + length) of the extent's data.
  // kChecksumMismatch means that the extent is damaged, or that it has been
  // freed and its space reused.
  Task<Result<BufferList>> read(Operation operation, proto::Extent extent,
                                uint64_t offset, uint64_t length,
                                CachePolicy policy);

 private:
  // (nonce, root checksum).
  using ExtentKey = std::pair<uint64_t, uint64_t>;

  // Counts a read of [start, end) of a chunk, which no cache holds. Returns
  // whether to fetch and keep the whole chunk.
  bool should_keep_chunk(const ChunkCache::Key& key, uint64_t chunk_end,
                         uint64_t start, uint64_t end, bool is_random);
  // Returns the verified data in [start, end), which are block boundaries or
  // the end of the data.
  Task<Result<Buffer>> fetch_blocks(Operation operation,
                                    const proto::Extent& extent, uint64_t start,
                                    uint64_t end);
  Task<Result<Buffer>> request_blocks(Operation operation,
                                      const proto::Extent& extent,
                                      uint64_t start, uint64_t end,
                                      bool bypasses_cache);

  Runtime& runtime_;
  ArrayClient& array_;
  ChunkCache& chunks_;
  LruCache<ExtentKey, std::shared_ptr<const ExtentTable>> tables_{0};
  // By extent and offset.
  LruCache<std::pair<ExtentKey, uint64_t>, Buffer> blocks_{0};
};

}  // namespace arenafs
