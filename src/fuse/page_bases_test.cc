#include "fuse/page_bases.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace arenafs::fuse {
namespace {

constexpr uint64_t kPageSize = 4;
constexpr uint64_t kFileId = 1;
constexpr uint64_t kCapacity = 4 * kKiB;

class PageBasesTest : public testing::Test {
 protected:
  static BufferList make_data(std::string_view text) {
    return {Buffer::copy_from(to_bytes(text.substr(0, 1))),
            Buffer::copy_from(to_bytes(text.substr(1)))};
  }
  void record_pages(std::string_view text) {
    bases_.record_pages(kFileId, /*offset=*/0, 2 * kPageSize, make_data(text));
  }
  void evict_copies(uint64_t page_count) {
    bases_.record_pages(kFileId + 1, /*offset=*/0, page_count * kPageSize, {});
  }
  std::string merge_stores(std::string_view pages, std::string_view current,
                           bool has_old_pages = true) {
    const Result<Buffer> merged =
        bases_.merge_stores(kFileId, /*offset=*/0, to_bytes(pages),
                            make_data(current), has_old_pages);
    if (merged.has_error()) return "error";
    return std::string(to_string_view(merged.get_value().get_span()));
  }

  PageBases bases_{kPageSize, kCapacity};
};

TEST_F(PageBasesTest, KeepsStoresAndOtherWrites) {
  record_pages("abcdef");
  EXPECT_EQ(merge_stores("SbcdeS", "aWcdWW"), "SWcdWS");
  EXPECT_EQ(merge_stores(std::string_view("abcdef\0S", 8), "abcdefWW"),
            "abcdefWS");
}

TEST_F(PageBasesTest, StoreOfTheOriginalByteFollowsAnUpdate) {
  record_pages("abcdefgh");
  bases_.begin_update(kFileId, /*offset=*/3, /*length=*/2);
  bases_.complete_update(kFileId, /*offset=*/3, to_bytes("UU"));
  EXPECT_EQ(merge_stores("abcdUfgh", "WbcUWfgh"), "WbcdWfgh");
}

TEST_F(PageBasesTest, ZeroForVolatileByteIsNoStore) {
  const std::string_view pages("S\0\0S", 4);
  const std::string_view expected("S\0cS", 4);
  bases_.record_pages(kFileId, /*offset=*/0, kPageSize, make_data("abcd"),
                      /*volatile_offset=*/2);
  EXPECT_EQ(merge_stores(pages, "abcd"), expected);
  evict_copies(100);
  EXPECT_EQ(merge_stores(pages, "abcd"), expected);
  record_pages("abcd");
  EXPECT_EQ(merge_stores(pages, "abcd"), pages);
}

TEST_F(PageBasesTest, UpdatedByteIsNotVolatile) {
  bases_.record_pages(kFileId, /*offset=*/0, kPageSize, make_data("abcd"),
                      /*volatile_offset=*/2);
  bases_.complete_update(kFileId, /*offset=*/2, to_bytes("U"));
  EXPECT_EQ(merge_stores(std::string_view("ab\0\0", 4), "abUd"),
            std::string_view("ab\0d", 4));
}

TEST_F(PageBasesTest, ChecksumDetectsConflict) {
  record_pages("abcdef");
  evict_copies(100);
  EXPECT_EQ(merge_stores("SbcdeS", "abcdef"), "SbcdeS");
  EXPECT_EQ(merge_stores("SbcdeS", "abcdWf"), "error");
}

TEST_F(PageBasesTest, RestoredCopyFollowsTruncation) {
  record_pages("abcdefg");
  evict_copies(100);
  ASSERT_TRUE(bases_.needs_copy(kFileId, kPageSize));
  bases_.restore_copy(kFileId, kPageSize, make_data("efg"));
  bases_.zero_page_end(kFileId, /*offset=*/6);
  EXPECT_EQ(merge_stores("SbcdSf", "abcdeW"), "SbcdSW");
}

TEST_F(PageBasesTest, PinnedCopyOutlastsEvictionDuringTruncation) {
  for (const bool is_restored : {false, true}) {
    record_pages("abcdefg");
    if (is_restored) evict_copies(100);
    bases_.pin_copy(kFileId, kPageSize);
    if (is_restored) bases_.restore_copy(kFileId, kPageSize, make_data("efg"));
    evict_copies(100);
    bases_.zero_page_end(kFileId, /*offset=*/6);
    bases_.unpin_copies(kFileId);
    evict_copies(100);
    EXPECT_TRUE(bases_.needs_copy(kFileId, kPageSize));
    EXPECT_EQ(merge_stores("abcdSf", "abcdef"), "abcdSf");
  }
}

TEST_F(PageBasesTest, ConflictOutlastsPartialUpdates) {
  record_pages("abcdefg");
  evict_copies(100);
  bases_.restore_copy(kFileId, kPageSize, make_data("eWg"));
  bases_.zero_page_end(kFileId, /*offset=*/6);
  EXPECT_EQ(merge_stores("abcdSf", "abcdeW"), "error");
  bases_.begin_update(kFileId, /*offset=*/4, /*length=*/1);
  bases_.complete_update(kFileId, /*offset=*/4, to_bytes("U"));
  EXPECT_EQ(merge_stores("abcdUf", "abcdUW"), "error");
}

TEST_F(PageBasesTest, WritebackOfLastPageReplacesItsChecksum) {
  record_pages("abcdef");
  evict_copies(100);
  bases_.record_writeback(kFileId, /*offset=*/0, to_bytes("abcdSf"));
  EXPECT_EQ(merge_stores("abcdTf", "abcdSW"), "abcdTW");
}

TEST_F(PageBasesTest, EvictedChecksumIsConflict) {
  record_pages("abcd");
  evict_copies(1000);
  EXPECT_EQ(merge_stores("Sbcd", "abcd"), "error");
  EXPECT_EQ(merge_stores("Sbcd", "abcd", /*has_old_pages=*/false), "Sbcd");
}

}  // namespace
}  // namespace arenafs::fuse
