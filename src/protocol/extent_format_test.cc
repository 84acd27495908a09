#include "protocol/extent_format.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>
#include <set>

#include "base/checksum.h"

namespace arenafs {
namespace {

Buffer make_random_data(size_t size) {
  std::mt19937 random(size);
  Buffer data = Buffer::allocate(size);
  for (std::byte& value : data.get_span())
    value = static_cast<std::byte>(random());
  return data;
}

TEST(ExtentFormatTest, CapacityIsTheInverseOfFootprint) {
  for (uint64_t footprint = kBlockSize; footprint < 2 * kMaxExtentDataLength;
       footprint += kBlockSize) {
    const uint64_t capacity = get_data_capacity(footprint);
    ASSERT_EQ(get_footprint(capacity), footprint);
    ASSERT_GT(get_footprint(capacity + 1), footprint);
  }
}

TEST(ExtentFormatTest, ChecksumsDoNotDependOnBufferBoundaries) {
  const Buffer data = make_random_data(3 * kChecksumBlockSize + 17);
  for (const size_t split : {size_t{1}, kChecksumBlockSize, data.size() - 1}) {
    ChecksumTable table = compute_block_checksums(data.get_span().first(split));
    extend_block_checksums(table, split, data.get_span().subspan(split));
    EXPECT_EQ(table, compute_block_checksums(data.get_span()));
    const BufferList parts = {data.get_slice(0, split),
                              data.get_slice(split, data.size() - split)};
    EXPECT_EQ(compute_table_entries(7, parts),
              compute_table_entries(7, {data}));
  }
}

// The values come from a separate implementation of docs/formats.md.
TEST(ExtentFormatTest, KeyedChecksumMatchesItsDefinition) {
  EXPECT_EQ(
      compute_table_entries(ExtentFormat::kKeyed, 0, to_bytes("123456789")),
      ChecksumTable{0xe89c1fb147821cca});
  const Buffer data = Buffer::allocate(kChecksumBlockSize);
  for (size_t index = 0; index < data.size(); ++index) {
    data.data()[index] = static_cast<std::byte>(index % 251);
  }
  EXPECT_EQ(compute_table_entries(7, {data}),
            ChecksumTable{0x1b8d33ca597c4430});
}

TEST(ExtentFormatTest, KeyedChecksumDistinguishesBlocksWithEqualCrc) {
  const Buffer data = make_random_data(kChecksumBlockSize);
  std::set<ChecksumTable> crc_tables;
  std::set<ChecksumTable> keyed_tables;
  for (size_t index = 0; index < 1000; ++index) {
    data.data()[index * 61] ^= std::byte{1};
    for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
      constexpr size_t kPayloadSize = kBlockSize - sizeof(uint64_t);
      const uint64_t crc =
          compute_checksum(data.get_span().subspan(offset, kPayloadSize));
      std::memcpy(data.data() + offset + kPayloadSize, &crc, sizeof(crc));
    }
    crc_tables.insert(compute_block_checksums(data.get_span()));
    keyed_tables.insert(compute_table_entries(7, {data}));
  }
  EXPECT_EQ(crc_tables.size(), 1);
  // A few of the flipped bits lie in a CRC, and are restored.
  EXPECT_GT(keyed_tables.size(), 990);
  EXPECT_NE(compute_table_entries(7, {data}), compute_table_entries(8, {data}));
}

TEST(ExtentFormatTest, RootChecksumCoversTableAndIdentity) {
  const Buffer data = make_random_data(kChecksumBlockSize + 5);
  const ChecksumTable table = compute_block_checksums(data.get_span());
  proto::Extent extent;
  extent.set_address(kMiB);
  extent.set_data_length(data.size());
  extent.set_nonce(7);
  extent.set_root_checksum(compute_root_checksum(extent, table));
  const Buffer stored =
      Buffer::allocate_zeroed(get_table_range(extent).length());
  std::memcpy(stored.data() + 5, table.data(), get_table_size(data.size()));
  EXPECT_EQ(
      parse_checksum_table(extent, stored.get_span()).get_value().checksums,
      table);
  for (const ExtentFormat format : {ExtentFormat::kCrc, ExtentFormat::kKeyed}) {
    extent.set_root_checksum(compute_root_checksum(extent, table, format));
    EXPECT_EQ(
        parse_checksum_table(extent, stored.get_span()).get_value().format,
        format);
  }

  proto::Extent successor = extent;
  successor.set_nonce(8);
  EXPECT_TRUE(parse_checksum_table(successor, stored.get_span())
                  .has_error(ErrorCode::kChecksumMismatch));
  stored.data()[6] ^= std::byte{1};
  EXPECT_TRUE(parse_checksum_table(extent, stored.get_span())
                  .has_error(ErrorCode::kChecksumMismatch));
}

}  // namespace
}  // namespace arenafs
