// The layout of an extent on the array:
//
//   data | checksum table | zeros up to a multiple of kBlockSize
//
// The table has one little-endian checksum per kChecksumBlockSize of data; the
// last block may be short. The metadata holds the root checksum, which covers
// the table and the extent's address, length, nonce and format.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "protocol/types.pb.h"

namespace arenafs {

inline constexpr uint64_t kChecksumBlockSize = 64 * kKiB;
inline constexpr uint64_t kMaxExtentDataLength = 16 * kMiB;

using ChecksumTable = std::vector<uint64_t>;

// The kind of checksum in a table. Only the root checksum records it.
enum class ExtentFormat : uint8_t {
  // CRC-64. Such extents are only read.
  kCrc = 1,
  // KeyedChecksum, with the nonce as the seed.
  kKeyed = 2,
};

struct ExtentTable {
  ExtentFormat format;
  ChecksumTable checksums;
};

constexpr uint64_t get_table_size(uint64_t data_length) {
  return divide_rounding_up(data_length, kChecksumBlockSize) * sizeof(uint64_t);
}

// Returns the bytes that an extent occupies on the array.
constexpr uint64_t get_footprint(uint64_t data_length) {
  return round_up(data_length + get_table_size(data_length), kBlockSize);
}

// Returns the longest data that fits in `footprint`, a multiple of kBlockSize.
constexpr uint64_t get_data_capacity(uint64_t footprint) {
  constexpr uint64_t kStride = kChecksumBlockSize + sizeof(uint64_t);
  return footprint - divide_rounding_up(footprint, kStride) * sizeof(uint64_t);
}

// Returns the CRC-64 of each kChecksumBlockSize of `data`.
ChecksumTable compute_block_checksums(ByteSpan data);

// Updates `checksums`, which cover `prefix_length` bytes, to cover `data` too.
void extend_block_checksums(ChecksumTable& checksums, uint64_t prefix_length,
                            ByteSpan data);

// Returns the table entries for `data`, which starts at a block boundary of the
// extent with `nonce`.
ChecksumTable compute_table_entries(ExtentFormat format, uint64_t nonce,
                                    ByteSpan data);
// The same for a new extent, whose format is kKeyed.
ChecksumTable compute_table_entries(uint64_t nonce, const BufferList& data);

// Ignores `extent.root_checksum`.
uint64_t compute_root_checksum(const proto::Extent& extent,
                               std::span<const uint64_t> table,
                               ExtentFormat format = ExtentFormat::kKeyed);

// Returns the format under which `table` matches `extent.root_checksum`.
std::optional<ExtentFormat> find_extent_format(const proto::Extent& extent,
                                               std::span<const uint64_t> table);

// Returns the aligned range of the array that contains the table of `extent`.
proto::Range get_table_range(const proto::Extent& extent);

// Extracts the table from the contents of get_table_range(extent).
ChecksumTable extract_table(const proto::Extent& extent,
                            ByteSpan range_contents);

// As extract_table(), but returns kChecksumMismatch if the table does not match
// `extent.root_checksum`.
Result<ExtentTable> parse_checksum_table(const proto::Extent& extent,
                                         ByteSpan range_contents);

}  // namespace arenafs
