#include "client/read/extent_reader.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs {
namespace {

// Returns the part of `data`, which starts at `data_offset`, in [start, end).
Buffer clip(const Buffer& data, uint64_t data_offset, uint64_t start,
            uint64_t end) {
  start = std::max(start, data_offset);
  end = std::min(end, data_offset + data.size());
  return data.get_slice(start - data_offset, end - start);
}

}  // namespace

void ExtentReader::set_cache_capacity(uint64_t capacity) {
  fetcher_.set_table_capacity(capacity / 16);
  blocks_.set_capacity(capacity - capacity / 16);
  chunks_.set_borrowed_size(blocks_.get_free_size());
}

Task<Result<BufferList>> ExtentReader::read(Operation operation,
                                            proto::Extent extent,
                                            uint64_t offset, uint64_t length,
                                            CachePolicy policy) {
  const uint64_t end = offset + length;
  BufferList buffers;
  const std::optional<uint64_t> start =
      append_cached_prefix(extent, offset, end, buffers);
  if (!start) co_return std::move(buffers);

  const uint64_t block_end = get_block_end(extent, end);
  const uint64_t chunk_start = round_down(offset, ChunkCache::kChunkSize);
  const uint64_t chunk_size = ChunkCache::get_chunk_size(extent, chunk_start);
  if (policy != CachePolicy::kNone && end <= chunk_start + chunk_size &&
      2 * (block_end - *start) > chunk_size &&
      chunks_.record_miss({get_extent_key(extent), chunk_start},
                          /*min_read_count=*/2)) {
    const Result<Buffer> chunk =
        co_await load_chunk(operation, extent, chunk_start);
    // A failure can be outside the requested range.
    if (!chunk.has_error()) {
      buffers.assign(1, clip(chunk.get_value(), chunk_start, offset, end));
      co_return std::move(buffers);
    }
  }
  Task<Result<Buffer>> fetch =
      policy == CachePolicy::kBlocks
          ? load_blocks(operation, extent, *start, block_end)
          : fetcher_.fetch_blocks(operation, extent, *start, block_end);
  CO_ASSIGN_OR_RETURN(const Buffer data, co_await fetch);
  buffers.push_back(clip(data, *start, offset, end));
  co_return std::move(buffers);
}

std::optional<BufferList> ExtentReader::find_cached_range(
    const proto::Extent& extent, uint64_t offset, uint64_t length) {
  BufferList buffers;
  if (append_cached_prefix(extent, offset, offset + length, buffers))
    return std::nullopt;
  return buffers;
}

bool ExtentReader::is_pending(const proto::Extent& extent, uint64_t offset,
                              uint64_t length) const {
  return fetcher_.is_pending(extent, round_down(offset, kChecksumBlockSize),
                             get_block_end(extent, offset + length));
}

Task<Result<Buffer>> ExtentReader::load_chunk(Operation operation,
                                              const proto::Extent& extent,
                                              uint64_t chunk_start) {
  const ChunkCache::Key key(get_extent_key(extent), chunk_start);
  const uint64_t end =
      chunk_start + ChunkCache::get_chunk_size(extent, chunk_start);
  Result<Buffer> chunk =
      co_await fetcher_.fetch_blocks(operation, extent, chunk_start, end);
  if (chunk.has_error()) {
    chunks_.reset_read_count(key);
    co_return std::move(chunk);
  }
  for (uint64_t start = chunk_start; start < end; start += kChecksumBlockSize)
    blocks_.erase({key.first, start});
  chunks_.set_borrowed_size(blocks_.get_free_size());
  chunks_.insert_chunk(key, chunk.get_value());
  co_return std::move(chunk);
}

Task<Result<Buffer>> ExtentReader::load_blocks(Operation operation,
                                               const proto::Extent& extent,
                                               uint64_t start, uint64_t end) {
  CO_ASSIGN_OR_RETURN(Buffer data, co_await fetcher_.fetch_blocks(
                                       operation, extent, start, end));
  for (uint64_t position = start; position < end;
       position += kChecksumBlockSize) {
    if (has_block(extent, position)) continue;
    Buffer block = clip(data, start, position, position + kChecksumBlockSize);
    // A slice would keep the other blocks in memory after their eviction.
    if (block.get_storage_size() > block.size() + 2 * kBlockSize)
      block = Buffer::copy_from(block.get_span());
    const uint64_t heap_size = block.size() + kBlockSize;
    blocks_.insert({get_extent_key(extent), position}, std::move(block),
                   heap_size);
  }
  chunks_.set_borrowed_size(blocks_.get_free_size());
  co_return std::move(data);
}

std::optional<uint64_t> ExtentReader::append_cached_prefix(
    const proto::Extent& extent, uint64_t offset, uint64_t end,
    BufferList& buffers) {
  const ExtentKey key = get_extent_key(extent);
  const uint64_t chunk_start = round_down(offset, ChunkCache::kChunkSize);
  if (const Buffer* chunk = end <= chunk_start + ChunkCache::kChunkSize
                                ? chunks_.find_chunk({key, chunk_start})
                                : nullptr) {
    COUNT_EVENT("client.chunk_cache_hit");
    buffers.push_back(clip(*chunk, chunk_start, offset, end));
    return std::nullopt;
  }
  for (uint64_t start = round_down(offset, kChecksumBlockSize); start < end;
       start += kChecksumBlockSize) {
    const Buffer* block = blocks_.find({key, start});
    if (block == nullptr) return start;
    buffers.push_back(clip(*block, start, offset, end));
  }
  COUNT_EVENT("client.data_cache_hit");
  return std::nullopt;
}

}  // namespace arenafs
