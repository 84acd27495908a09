#include "fuse/short_offsets.h"

#include <gtest/gtest.h>

namespace arenafs::fuse {
namespace {

TEST(ShortOffsetsTest, ListingContinuesWithTheSuccessor) {
  constexpr uint64_t kMiddle = uint64_t{1} << 62;
  const std::vector<uint64_t> cookies{8,           16,        uint64_t{1} << 34,
                                      kMiddle - 1, kMiddle,   kMiddle + 1,
                                      INT64_MAX,   UINT64_MAX};
  ShortOffsets offsets;
  for (size_t index = 0; index + 1 < cookies.size(); ++index) {
    const uint64_t offset =
        offsets.get_offset(cookies[index], cookies[index + 1]);
    ASSERT_TRUE(ShortOffsets::is_short(offset));
    EXPECT_GE(offsets.find_cookie(offset), cookies[index]);
    EXPECT_LT(offsets.find_cookie(offset), cookies[index + 1]);
  }
}

TEST(ShortOffsetsTest, EvictedNumberIsRejected) {
  ShortOffsets offsets;
  const uint64_t first_offset = offsets.get_offset(8, 9);
  for (uint64_t cookie = 9; cookie < 200'000; ++cookie) {
    ASSERT_EQ(offsets.find_cookie(offsets.get_offset(cookie, cookie + 1)),
              cookie);
  }
  EXPECT_EQ(offsets.find_cookie(first_offset), std::nullopt);
}

}  // namespace
}  // namespace arenafs::fuse
