#include "protocol/extent_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/checksum.h"

namespace arenafs {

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

uint64_t compute_root_checksum(const proto::Extent& extent,
                               std::span<const uint64_t> table) {
  const std::array<uint64_t, 3> identity = {
      extent.address(), extent.data_length(), extent.nonce()};
  return compute_checksum(std::as_bytes(table),
                          compute_checksum(std::as_bytes(std::span(identity))));
}

proto::Range get_table_range(const proto::Extent& extent) {
  const uint64_t start = round_down(extent.data_length(), kBlockSize);
  proto::Range range;
  range.set_address(extent.address() + start);
  range.set_length(get_footprint(extent.data_length()) - start);
  return range;
}

Result<ChecksumTable> parse_checksum_table(const proto::Extent& extent,
                                           ByteSpan range_contents) {
  CHECK(range_contents.size() == get_table_range(extent).length());
  const uint64_t table_size = get_table_size(extent.data_length());
  ChecksumTable table(table_size / sizeof(uint64_t));
  std::memcpy(table.data(),
              range_contents.data() + extent.data_length() % kBlockSize,
              table_size);
  if (compute_root_checksum(extent, table) != extent.root_checksum()) {
    return make_error(
        ErrorCode::kChecksumMismatch,
        "checksum table mismatch in the extent at address={:#x}: actual={:#x}",
        extent.address(), compute_root_checksum(extent, table));
  }
  return table;
}

}  // namespace arenafs
