#pragma once

#include <array>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/lru_cache.h"
#include "base/result.h"

namespace arenafs::fuse {

// The base of a page in the kernel is its content without the stores that have
// not been written back. The kernel writes a dirty page whole, so only the base
// can tell those stores from bytes that another writer has changed since.
//
// Recent pages have a copy of the base, and older ones a checksum. `file_id`
// must be new for each period in which an inode is open. Offsets are multiples
// of the page size, except where a method takes any range.
class PageBases {
 public:
  // Uses at most `capacity` bytes, and 1/8 more for volatile bytes.
  PageBases(uint64_t page_size, uint64_t capacity)
      : page_size_(page_size),
        copies_(capacity / 2),
        checksums_(capacity / 2),
        volatile_bytes_(capacity / 8) {}

  // Records that the pages of the range hold `data`, followed by zeros. The
  // bytes from `volatile_offset` on are volatile: the kernel can zero them at
  // any time, so a zero in their place is no store.
  void record_pages(uint64_t file_id, uint64_t offset, uint64_t length,
                    const BufferList& data,
                    uint64_t volatile_offset = UINT64_MAX);
  // Keeps the page's present or next copy from eviction until unpin_copies().
  // A file keeps its last two pins, which are for the ends of one update.
  void pin_copy(uint64_t file_id, uint64_t offset);
  void unpin_copies(uint64_t file_id) { pins_.erase(file_id); }
  // Whether the page has only a checksum, which no partial update can follow.
  bool needs_copy(uint64_t file_id, uint64_t offset);
  // Takes `current`, the file's bytes in the page, as the copy if they match
  // the checksum. Otherwise the page stays a conflict through partial updates.
  void restore_copy(uint64_t file_id, uint64_t offset,
                    const BufferList& current);
  // Whether one of the dirty `pages` equals its base.
  bool has_unchanged_page(uint64_t file_id, uint64_t offset,
                          const Buffer& pages);
  // Records that `pages` were written back. The last can end with the file.
  void record_writeback(uint64_t file_id, uint64_t offset, ByteSpan pages);
  // Call them before and after a write(2) of any range that the kernel has also
  // copied into its pages.
  void begin_update(uint64_t file_id, uint64_t offset, uint64_t length);
  void complete_update(uint64_t file_id, uint64_t offset, ByteSpan data);
  // Follows the kernel, which zeroes the rest of the page after a truncation.
  void zero_page_end(uint64_t file_id, uint64_t offset);

  // Returns the bytes of `current` that `pages` covers, with the stores of
  // `pages`. `current` has the file's bytes from `offset` to the end of the
  // last page or of the file. Returns kIoError if a base differs from `current`
  // and has no copy. Without a checksum either, it counts as different if
  // `has_old_pages`.
  Result<Buffer> merge_stores(uint64_t file_id, uint64_t offset, ByteSpan pages,
                              const BufferList& current, bool has_old_pages);

 private:
  using Key = std::pair<uint64_t, uint64_t>;
  static constexpr size_t kGroupPageCount = 128;
  using ChecksumGroup = std::array<uint32_t, kGroupPageCount>;
  static constexpr size_t kMaxPinCount = 2;

  struct Pin {
    uint64_t page_index = 0;
    // Empty while the page has no copy.
    Buffer copy;
  };

  Pin* find_pin(const Key& key);
  const Buffer* find_copy(const Key& key);
  // Returns nothing if it was evicted, or no page near it has a base.
  std::optional<uint32_t> find_checksum(uint64_t file_id, uint64_t page_index);
  // Copies `current` to `page` where that has a zero for a volatile byte.
  void restore_volatile_bytes(const Key& key, MutableByteSpan page,
                              const Buffer& current);
  void set_base(uint64_t file_id, uint64_t page_index, Buffer base);
  void set_checksum(uint64_t file_id, uint64_t page_index, uint32_t checksum);

  const uint64_t page_size_;
  // By file and page index.
  LruCache<Key, Buffer> copies_;
  // By file and page index divided by kGroupPageCount.
  LruCache<Key, std::shared_ptr<ChecksumGroup>> checksums_;
  // By file and page index. The other bytes of each page are zeros.
  LruCache<Key, Buffer> volatile_bytes_;
  // By file, oldest first.
  absl::flat_hash_map<uint64_t, std::vector<Pin>> pins_;
};

}  // namespace arenafs::fuse
