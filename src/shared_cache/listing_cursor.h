#pragma once

#include <dirent.h>

#include <cstddef>
#include <cstring>
#include <string_view>

#include "shared_cache/layout.h"

namespace arenafs::shared_cache {

// Iterates over a RecordKind::kListing, whose bytes can be arbitrary.
class ListingCursor {
 public:
  explicit ListingCursor(std::string_view listing) : rest_(listing) {}

  // Returns false at the end.
  bool read_entry() {
    constexpr size_t kHeaderSize = offsetof(dirent64, d_name);
    if (rest_.size() <= kHeaderSize) return false;
    dirent64 header;
    std::memcpy(&header, rest_.data(), kHeaderSize);
    // The compiler must not load the length again after its check.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (header.d_reclen <= kHeaderSize || header.d_reclen > rest_.size())
      return false;
    const char* const text = rest_.data() + kHeaderSize;
    name = {text, strnlen(text, header.d_reclen - kHeaderSize)};
    entry = {header.d_ino, static_cast<uint32_t>(DTTOIF(header.d_type))};
    rest_.remove_prefix(header.d_reclen);
    return true;
  }
  // Returns false if no later entry has that name.
  bool find_name(std::string_view expected_name) {
    while (read_entry()) {
      if (name == expected_name) return true;
    }
    return false;
  }

  std::string_view name;
  EntryValue entry;

 private:
  std::string_view rest_;
};

}  // namespace arenafs::shared_cache
