#include "block_server/test_cluster.h"

namespace arenafs::block {
namespace {

const Principal kScrubber{Role::kScrubber, "scrubber"};
const Principal kAdministrator{Role::kAdministrator, "administrator"};

proto::BlockRequest make_discard(const proto::Grant& grant, uint64_t address) {
  proto::BlockRequest request;
  request.mutable_scrub()->set_generation(grant.generation());
  auto& discard = *request.mutable_scrub()->mutable_discard();
  discard.set_grant_epoch(grant.epoch());
  discard.mutable_range()->set_address(address);
  discard.mutable_range()->set_length(kBlockSize);
  return request;
}

TEST(LunScrubTest, DiscardNeedsOwnGrantOfScrubber) {
  TestCluster cluster;
  const proto::Grant mount_grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(mount_grant, 0, 'a'), Succeeds());
  const uint64_t own_address = kArenaAddress + kArenaSize;
  cluster.get_file().write(own_address,
                           Buffer::copy_from(to_bytes(make_block('b'))));
  const proto::Grant grant = cluster.store.open_grant(
      cluster.store.add_member("scrubber"), own_address, kArenaSize);

  const proto::BlockRequest foreign = make_discard(mount_grant, kArenaAddress);
  for (const Principal& caller :
       {Principal{Role::kMount, "mount"}, kAdministrator, kScrubber}) {
    EXPECT_THAT(cluster.run_call(foreign, {}, caller),
                FailsWith(ErrorCode::kAccessDenied, ""));
  }
  EXPECT_THAT(
      cluster.run_call(make_discard(grant, kArenaAddress), {}, kScrubber),
      FailsWith(ErrorCode::kStaleGrant, ""));
  EXPECT_THAT(cluster.run_call(make_discard(grant, own_address), {}, kScrubber),
              Succeeds());
  EXPECT_EQ(cluster.read_medium(kArenaAddress), make_block('a'));
  EXPECT_EQ(cluster.read_medium(own_address), make_block('\0'));
}

TEST(LunScrubTest, ChecksumRequestIsBounded) {
  TestCluster cluster;
  cluster.start_with_grant();
  proto::BlockRequest request;
  auto& extent = *request.mutable_scrub()->mutable_checksum_extent();
  extent.set_address(kArenaAddress);
  for (const uint32_t data_length : {0U, 9U << 20, UINT32_MAX}) {
    extent.set_data_length(data_length);
    EXPECT_THAT(cluster.run_call(request, {}, kAdministrator),
                FailsWith(ErrorCode::kInvalidArgument, "length"));
  }
}

TEST(LunScrubTest, ChecksumsHaveTheFormatOfTheExtentEvenWithoutItsTable) {
  TestCluster cluster;
  cluster.start_with_grant();
  const Buffer data = Buffer::copy_from(to_bytes(make_block('a')));
  cluster.get_file().write(kArenaAddress, data);
  proto::BlockRequest request;
  proto::Extent& extent = *request.mutable_scrub()->mutable_checksum_extent();
  extent.set_address(kArenaAddress);
  extent.set_data_length(kBlockSize);
  extent.set_nonce(7);
  for (const ExtentFormat format : {ExtentFormat::kCrc, ExtentFormat::kKeyed}) {
    const ChecksumTable table =
        compute_table_entries(format, extent.nonce(), data.get_span());
    extent.set_root_checksum(compute_root_checksum(extent, table, format));
    cluster.get_file().write(
        kArenaAddress + kBlockSize,
        Buffer::copy_from(std::as_bytes(std::span(table))));
    for (const bool is_table_damaged : {false, true}) {
      if (is_table_damaged)
        cluster.get_file().flip_bit(kArenaAddress + kBlockSize);
      EXPECT_THAT(cluster.run_call(request, {}, kAdministrator)
                      .get_value()
                      .message.scrub()
                      .checksums(),
                  testing::ElementsAreArray(table));
    }
  }
}

TEST(LunScrubTest, WrittenRangesSpanPages) {
  constexpr int kRangeCount = 1500;
  TestCluster cluster;
  cluster.get_lun_config(0).size = 32 * kMiB;
  cluster.start_with_grant();
  for (int index = 0; index < kRangeCount; ++index) {
    cluster.get_file().write(kArenaAddress + 2 * kBlockSize * index,
                             Buffer::allocate_zeroed(1));
  }
  proto::BlockRequest request;
  int range_count = 0;
  for (uint64_t address = kArenaAddress; address != 0;) {
    request.mutable_scrub()->set_list_written_from_address(address);
    const proto::LunScrubResponse page =
        cluster.run_call(request, {}, kAdministrator)
            .get_value()
            .message.scrub();
    EXPECT_LT(page.written_ranges_size(), kRangeCount);
    range_count += page.written_ranges_size();
    address = page.next_address();
  }
  EXPECT_EQ(range_count, kRangeCount);
}

}  // namespace
}  // namespace arenafs::block
