#include "fuse/write_logs/write_batch.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/limits.h"

namespace arenafs::fuse {
namespace {

using shared_cache::WriteBuffer;
using shared_cache::WriteTail;

TEST(WriteBatchTest, ClosureReturnsSegmentsAndRefusesAppends) {
  const auto buffer = std::make_unique<WriteBuffer>();
  open_write_buffer(*buffer);
  buffer->segments[0].file_offset = 100;
  buffer->segments[1].position = kMiB + 1;
  WriteTail tail{.length = kMiB + 3, .segment_count = 2, .is_open = 1};
  buffer->tail = tail;
  const WriteBatch batch = close_write_buffer(*buffer).get_value();
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  for (const WriteBatch::Part& part : batch.parts) {
    ranges.emplace_back(part.file_offset, part.data.size());
  }
  EXPECT_EQ(ranges, (decltype(ranges){{100, kMiB}, {100 + kMiB, 1}, {0, 2}}));
  EXPECT_FALSE(buffer->tail.compare_exchange_strong(tail, tail));
}

TEST(WriteBatchTest, RandomContentsGiveOnlyValidParts) {
  const auto buffer = std::make_unique<WriteBuffer>();
  std::mt19937_64 generator(1);
  const auto draw_near = [&](uint64_t limit) {
    const std::array values{generator(), generator() % limit,
                            limit - 1 + generator() % 3, generator() % 4};
    return values[generator() % values.size()];
  };
  uint64_t valid_count = 0;
  for (int round = 0; round < 200'000; ++round) {
    for (auto& segment : std::span(buffer->segments).first(4)) {
      segment.position = draw_near(buffer->data.size());
      segment.file_offset = draw_near(kMaxFileSize);
    }
    buffer->tail = {static_cast<uint32_t>(draw_near(buffer->data.size())),
                    static_cast<uint16_t>(draw_near(buffer->segments.size())),
                    static_cast<uint16_t>(generator() % 3)};
    const Result<WriteBatch> batch = close_write_buffer(*buffer);
    if (batch.has_error()) continue;
    const std::byte* position = buffer->data.data();
    for (const WriteBatch::Part& part : batch.get_value().parts) {
      ASSERT_EQ(part.data.data(), position);
      ASSERT_FALSE(part.data.empty());
      ASSERT_LE(part.file_offset, kMaxFileSize - part.data.size());
      position += part.data.size();
      ++valid_count;
    }
    ASSERT_LE(position, buffer->data.end());
  }
  EXPECT_GT(valid_count, 1000U);
}

}  // namespace
}  // namespace arenafs::fuse
