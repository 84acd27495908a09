#include "client/read/extent_reader.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/counter.h"

namespace arenafs {
namespace {

constexpr uint64_t kMinCachedChunkSize = 256 * kKiB;
// Fetching a chunk costs about as much as this many short reads.
constexpr uint32_t kShortReadsPerChunkFetch = 5;

// Returns the part of `data`, which starts at `data_offset`, in [start, end).
Buffer clip(const Buffer& data, uint64_t data_offset, uint64_t start,
            uint64_t end) {
  start = std::max(start, data_offset);
  end = std::min(end, data_offset + data.size());
  return data.get_slice(start - data_offset, end - start);
}

}  // namespace

Task<Result<BufferList>> ExtentReader::read(Operation operation,
                                            proto::Extent extent,
                                            uint64_t offset, uint64_t length,
                                            CachePolicy policy) {
  const bool should_cache = policy == CachePolicy::kBlocks;
  const ExtentKey key(extent.nonce(), extent.root_checksum());
  const uint64_t end = offset + length;
  const uint64_t chunk_start = round_down(offset, ChunkCache::kChunkSize);
  const uint64_t chunk_end = std::min<uint64_t>(
      chunk_start + ChunkCache::kChunkSize, extent.data_length());
  const ChunkCache::Key chunk_key(key, chunk_start);
  BufferList buffers;
  if (const Buffer* chunk =
          end <= chunk_end ? chunks_.find_chunk(chunk_key) : nullptr) {
    COUNT_EVENT("client.chunk_cache_hit");
    buffers.push_back(clip(*chunk, chunk_start, offset, end));
    co_return std::move(buffers);
  }

  uint64_t start = round_down(offset, kChecksumBlockSize);
  for (; start < end; start += kChecksumBlockSize) {
    const Buffer* block = blocks_.find({key, start});
    if (block == nullptr) break;
    buffers.push_back(clip(*block, start, offset, end));
  }
  if (start >= end) {
    COUNT_EVENT("client.data_cache_hit");
    co_return std::move(buffers);
  }

  const uint64_t block_end = std::min<uint64_t>(
      round_up(end, kChecksumBlockSize), extent.data_length());
  if (policy != CachePolicy::kNone &&
      should_keep_chunk(chunk_key, chunk_end, start, block_end, should_cache)) {
    const Result<Buffer> chunk =
        co_await fetch_blocks(operation, extent, chunk_start, chunk_end);
    if (!chunk.has_error()) {
      chunks_.insert_chunk(chunk_key, chunk.get_value());
      buffers.assign(1, clip(chunk.get_value(), chunk_start, offset, end));
      co_return std::move(buffers);
    }
    // The failure can be outside the requested range.
    chunks_.reset_read_count(chunk_key);
  }
  CO_ASSIGN_OR_RETURN(
      const Buffer data,
      co_await fetch_blocks(operation, extent, start, block_end));
  buffers.push_back(clip(data, start, offset, end));
  for (uint64_t position = start; should_cache && position < block_end;
       position += kChecksumBlockSize) {
    Buffer block = clip(data, start, position, position + kChecksumBlockSize);
    // A slice would keep the other blocks in memory after their eviction.
    if (block.size() != data.size())
      block = Buffer::copy_from(block.get_span());
    const uint64_t heap_size = block.size() + kBlockSize;
    blocks_.insert({key, position}, std::move(block), heap_size);
  }
  co_return std::move(buffers);
}

bool ExtentReader::should_keep_chunk(const ChunkCache::Key& key,
                                     uint64_t chunk_end, uint64_t start,
                                     uint64_t end, bool is_random) {
  const uint64_t chunk_start = key.second;
  if (end > chunk_end || chunk_end - chunk_start < kMinCachedChunkSize)
    return false;
  if (start == chunk_start && end == chunk_end)
    return chunks_.record_miss(key, /*min_read_count=*/2);
  return is_random && chunks_.record_miss(key, kShortReadsPerChunkFetch);
}

Task<Result<Buffer>> ExtentReader::fetch_blocks(Operation operation,
                                                const proto::Extent& extent,
                                                uint64_t start, uint64_t end) {
  Result<Buffer> data = co_await request_blocks(operation, extent, start, end,
                                                /*bypasses_cache=*/false);
  if (!data.has_error(ErrorCode::kChecksumMismatch)) co_return std::move(data);
  data = co_await request_blocks(operation, extent, start, end,
                                 /*bypasses_cache=*/true);
  // The caller counts the repetitions after a failure.
  if (!data.has_error()) COUNT_EVENT("client.read_repeated");
  co_return std::move(data);
}

Task<Result<Buffer>> ExtentReader::request_blocks(Operation operation,
                                                  const proto::Extent& extent,
                                                  uint64_t start, uint64_t end,
                                                  bool bypasses_cache) {
  COUNT_EVENT("client.array_read");
  const ExtentKey key(extent.nonce(), extent.root_checksum());
  const auto* cached_table = tables_.find(key);
  std::shared_ptr<const ExtentTable> table =
      cached_table == nullptr ? nullptr : *cached_table;

  proto::ReadBlocks request;
  request.set_bypasses_cache(bypasses_cache);
  proto::Range& data_range = *request.add_ranges();
  data_range.set_address(extent.address() + start);
  data_range.set_length(round_up(end, kBlockSize) - start);
  const proto::Range table_range = get_table_range(extent);
  if (!table && end == extent.data_length()) {
    data_range.set_length(get_footprint(end) - start);
  } else if (!table) {
    *request.add_ranges() = table_range;
  }
  CO_ASSIGN_OR_RETURN(
      const Buffer contents,
      co_await array_.read_blocks(operation, std::move(request)));
  if (!table) {
    CO_ASSIGN_OR_RETURN(
        ExtentTable parsed,
        parse_checksum_table(extent,
                             contents.get_span().last(table_range.length())));
    table = std::make_shared<ExtentTable>(std::move(parsed));
    tables_.insert(key, table, 64 + get_table_size(extent.data_length()));
  }

  Buffer data = contents.get_slice(0, end - start);
  ChecksumTable checksums;
  const auto compute_checksums = [&] {
    checksums =
        compute_table_entries(table->format, extent.nonce(), data.get_span());
  };
  co_await runtime_.run_unlocked(data.size(), compute_checksums);
  const auto expected =
      std::span(table->checksums).subspan(start / kChecksumBlockSize);
  if (!std::equal(checksums.begin(), checksums.end(), expected.begin())) {
    co_return make_error(ErrorCode::kChecksumMismatch,
                         "checksum mismatch in bytes [{}, {}) of the extent at "
                         "address={:#x}: actual={:#x}",
                         start, end, extent.address(),
                         compute_checksum(data.get_span()));
  }
  co_return std::move(data);
}

}  // namespace arenafs
