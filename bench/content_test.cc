#include "bench/content.h"

#include <gtest/gtest.h>

#include <vector>

namespace arenafs::bench {
namespace {

constexpr size_t kSize = 3 * 4096 + 21;

std::vector<std::byte> make_content(ContentId content_id, uint64_t offset,
                                    size_t size) {
  std::vector<std::byte> data(size);
  generate_content(content_id, offset, data);
  return data;
}

TEST(ContentTest, AnyRangeEqualsTheSliceOfTheWholeFile) {
  const ContentId content_id = make_content_id("frame");
  const std::vector<std::byte> whole = make_content(content_id, 0, kSize);
  for (size_t offset = 0; offset < 4200; ++offset) {
    for (const size_t size : {0, 1, 63, 64, 65, 4096, 8000}) {
      const std::vector<std::byte> slice(&whole[offset], &whole[offset + size]);
      ASSERT_EQ(make_content(content_id, offset, size), slice);
      ASSERT_EQ(count_wrong_bytes(content_id, offset, slice), 0u);
    }
  }
}

TEST(ContentTest, CountsOneFlippedBitAtEveryIndex) {
  const ContentId content_id = make_content_id("frame");
  std::vector<std::byte> data = make_content(content_id, 5, kSize);
  for (size_t index = 0; index < kSize; ++index) {
    const std::byte mask = std::byte{1} << (index % 8);
    data[index] ^= mask;
    ASSERT_EQ(count_wrong_bytes(content_id, 5, data), 1u) << "index=" << index;
    data[index] ^= mask;
  }
}

TEST(ContentTest, RejectsOtherFilesVersionsOffsetsAndZeros) {
  const ContentId content_id = make_content_id("frame", 1);
  const std::vector<std::vector<std::byte>> wrong_contents = {
      make_content(make_content_id("frame2", 1), 0, kSize),
      make_content(make_content_id("frame", 2), 0, kSize),
      make_content(content_id, 1, kSize),
      make_content(content_id, 8, kSize),
      make_content(content_id, 4096, kSize),
      make_content(content_id, uint64_t{1} << 32, kSize),
      std::vector<std::byte>(kSize),
  };
  for (const std::vector<std::byte>& data : wrong_contents) {
    EXPECT_GT(count_wrong_bytes(content_id, 0, data), kSize * 9 / 10);
  }
}

}  // namespace
}  // namespace arenafs::bench
