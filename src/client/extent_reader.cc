#include "client/extent_reader.h"

#include <algorithm>

#include "base/checksum.h"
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

Task<Result<BufferList>> ExtentReader::read(Operation operation,
                                            proto::Extent extent,
                                            uint64_t offset, uint64_t length,
                                            bool should_cache) {
  const ExtentKey key(extent.nonce(), extent.root_checksum());
  const uint64_t end = offset + length;
  BufferList buffers;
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

Task<Result<Buffer>> ExtentReader::fetch_blocks(Operation operation,
                                                const proto::Extent& extent,
                                                uint64_t start, uint64_t end) {
  COUNT_EVENT("client.array_read");
  const ExtentKey key(extent.nonce(), extent.root_checksum());
  const auto* cached_table = tables_.find(key);
  std::shared_ptr<const ChecksumTable> table =
      cached_table == nullptr ? nullptr : *cached_table;

  proto::ReadBlocks request;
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
        ChecksumTable parsed,
        parse_checksum_table(extent,
                             contents.get_span().last(table_range.length())));
    table = std::make_shared<ChecksumTable>(std::move(parsed));
    tables_.insert(key, table, 64 + get_table_size(extent.data_length()));
  }

  Buffer data = contents.get_slice(0, end - start);
  ChecksumTable checksums;
  const auto compute_checksums = [&] {
    checksums = compute_block_checksums(data.get_span());
  };
  co_await runtime_.run_unlocked(data.size(), compute_checksums);
  const auto expected = std::span(*table).subspan(start / kChecksumBlockSize);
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
