#include "protocol/extent_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/checksum.h"
#include "protocol/keyed_checksum.h"

namespace arenafs {
namespace {

ChecksumTable compute_keyed_entries(uint64_t nonce,
                                    std::span<const ByteSpan> parts) {
  ChecksumTable table;
  KeyedChecksum checksum(nonce);
  uint64_t block_offset = 0;
  for (ByteSpan part : parts) {
    while (!part.empty()) {
      const size_t length =
          std::min(kChecksumBlockSize - block_offset, part.size());
      checksum.add_bytes(part.first(length));
      part = part.subspan(length);
      block_offset = (block_offset + length) % kChecksumBlockSize;
      if (block_offset == 0) table.push_back(checksum.finish_block());
    }
  }
  if (block_offset > 0) table.push_back(checksum.finish_block());
  return table;
}

}  // namespace

static_assert(std::endian::native == std::endian::little);

ChecksumTable compute_block_checksums(ByteSpan data) {
  ChecksumTable table;
  extend_block_checksums(table, 0, data);
  return table;
}

void extend_block_checksums(ChecksumTable& checksums, uint64_t prefix_length,
                            ByteSpan data) {
  uint64_t block_offset = prefix_length % kChecksumBlockSize;
  while (!data.empty()) {
    if (block_offset == 0) checksums.push_back(0);
    const size_t length =
        std::min(kChecksumBlockSize - block_offset, data.size());
    checksums.back() = compute_checksum(data.first(length), checksums.back());
    data = data.subspan(length);
    block_offset = 0;
  }
}

ChecksumTable compute_table_entries(ExtentFormat format, uint64_t nonce,
                                    ByteSpan data) {
  return format == ExtentFormat::kCrc
             ? compute_block_checksums(data)
             : compute_keyed_entries(nonce, {&data, 1});
}

ChecksumTable compute_table_entries(uint64_t nonce, const BufferList& data) {
  std::vector<ByteSpan> parts;
  parts.reserve(data.size());
  for (const Buffer& buffer : data) parts.emplace_back(buffer.get_span());
  return compute_keyed_entries(nonce, parts);
}

uint64_t compute_root_checksum(const proto::Extent& extent,
                               std::span<const uint64_t> table,
                               ExtentFormat format) {
  const std::array<uint64_t, 4> fields = {extent.address(),
                                          extent.data_length(), extent.nonce(),
                                          static_cast<uint64_t>(format)};
  const auto identity =
      std::span(fields).first(format == ExtentFormat::kCrc ? 3 : 4);
  return compute_checksum(std::as_bytes(table),
                          compute_checksum(std::as_bytes(identity)));
}

std::optional<ExtentFormat> find_extent_format(
    const proto::Extent& extent, std::span<const uint64_t> table) {
  for (const ExtentFormat format : {ExtentFormat::kKeyed, ExtentFormat::kCrc}) {
    const uint64_t root_checksum = compute_root_checksum(extent, table, format);
    if (root_checksum == extent.root_checksum()) return format;
  }
  return std::nullopt;
}

proto::Range get_table_range(const proto::Extent& extent) {
  const uint64_t start = round_down(extent.data_length(), kBlockSize);
  proto::Range range;
  range.set_address(extent.address() + start);
  range.set_length(get_footprint(extent.data_length()) - start);
  return range;
}

ChecksumTable extract_table(const proto::Extent& extent,
                            ByteSpan range_contents) {
  CHECK(range_contents.size() == get_table_range(extent).length());
  const uint64_t table_size = get_table_size(extent.data_length());
  ChecksumTable table(table_size / sizeof(uint64_t));
  std::memcpy(table.data(),
              range_contents.data() + extent.data_length() % kBlockSize,
              table_size);
  return table;
}

Result<ExtentTable> parse_checksum_table(const proto::Extent& extent,
                                         ByteSpan range_contents) {
  ChecksumTable table = extract_table(extent, range_contents);
  const std::optional<ExtentFormat> format = find_extent_format(extent, table);
  if (!format) {
    return make_error(
        ErrorCode::kChecksumMismatch,
        "checksum table mismatch in the extent at address={:#x}: actual={:#x}",
        extent.address(), compute_root_checksum(extent, table));
  }
  return ExtentTable{*format, std::move(table)};
}

}  // namespace arenafs
