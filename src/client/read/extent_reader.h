#pragma once

#include <optional>

#include "base/lru_cache.h"
#include "client/read/block_fetcher.h"
#include "client/read/chunk_cache.h"

namespace arenafs {

// What a read adds to the caches.
enum class CachePolicy : uint8_t {
  kNone,
  // The chunk that it reads most of, if that is read often.
  kChunks,
  // Also the blocks that it reads.
  kBlocks,
};

// Rounds `end` up to a block boundary, or to the end of the extent's data.
inline uint64_t get_block_end(const proto::Extent& extent, uint64_t end) {
  return std::min<uint64_t>(round_up(end, kChecksumBlockSize),
                            extent.data_length());
}

// Reads verified data of extents through the caches. Extents are immutable, so
// those need no invalidation.
class ExtentReader {
 public:
  ExtentReader(Runtime& runtime, Membership& membership, ArrayClient& array,
               ChunkCache& chunks)
      : fetcher_(runtime, membership, array), chunks_(chunks) {}

  void set_cache_capacity(uint64_t capacity);

  // Returns [offset, offset + length) of the extent's data.
  // kChecksumMismatch means that the extent is damaged, or that it has been
  // freed and its space reused.
  Task<Result<BufferList>> read(Operation operation, proto::Extent extent,
                                uint64_t offset, uint64_t length,
                                CachePolicy policy);
  // The same if the caches hold the whole range.
  std::optional<BufferList> find_cached_range(const proto::Extent& extent,
                                              uint64_t offset, uint64_t length);
  // Whether read() would share a request in progress.
  bool is_pending(const proto::Extent& extent, uint64_t offset,
                  uint64_t length) const;

  // Fetches and caches the chunk at `chunk_start`.
  Task<Result<Buffer>> load_chunk(Operation operation,
                                  const proto::Extent& extent,
                                  uint64_t chunk_start);
  // Fetches and caches the blocks in [start, end).
  Task<Result<Buffer>> load_blocks(Operation operation,
                                   const proto::Extent& extent, uint64_t start,
                                   uint64_t end);
  bool has_block(const proto::Extent& extent, uint64_t start) const {
    return blocks_.contains({get_extent_key(extent), start});
  }

  // See BlockFetcher::extend_deadline().
  void extend_deadline(Operation& operation,
                       const proto::Extent& extent) const {
    fetcher_.extend_deadline(operation, extent);
  }
  const LatencyEstimator& get_estimator() const {
    return fetcher_.get_estimator();
  }

 private:
  // Appends the cached start of [offset, end) to `buffers`. Returns the start
  // of the first missing block, or nothing if there is none.
  std::optional<uint64_t> append_cached_prefix(const proto::Extent& extent,
                                               uint64_t offset, uint64_t end,
                                               BufferList& buffers);

  BlockFetcher fetcher_;
  ChunkCache& chunks_;
  // By extent and offset.
  LruCache<std::pair<ExtentKey, uint64_t>, Buffer> blocks_{0};
};

}  // namespace arenafs
