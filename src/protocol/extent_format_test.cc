#include "protocol/extent_format.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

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
  }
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
  EXPECT_EQ(parse_checksum_table(extent, stored.get_span()).get_value(), table);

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
