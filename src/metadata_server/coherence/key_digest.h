#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <string_view>

#include "base/identifiers.h"
#include "metadata/effects.h"

namespace arenafs::metadata_server {

// Stands for a CacheKey in 12 bytes: an inode's number, or 95 bits of a keyed
// hash of a directory entry. See journal/leader-throughput.md.
struct KeyDigest {
  // Implicit, because a digest is only another form of the key.
  // NOLINTBEGIN(google-explicit-*)
  KeyDigest(InodeId inode_id)
      : words{static_cast<uint32_t>(inode_id),
              static_cast<uint32_t>(to_integer(inode_id) >> 32), 0} {}
  KeyDigest(const metadata::CacheKey& key)
      : KeyDigest(key.inode_id, key.name) {}
  // NOLINTEND(google-explicit-*)
  KeyDigest(InodeId inode_id, std::string_view name);

  bool is_inode() const { return words[2] == 0; }
  // The default would call memcmp().
  bool operator==(const KeyDigest& other) const {
    return words[0] == other.words[0] && words[1] == other.words[1] &&
           words[2] == other.words[2];
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const KeyDigest& digest) {
    return Hash::combine(std::move(hash),
                         uint64_t{digest.words[1]} << 32 | digest.words[0]);
  }

  std::array<uint32_t, 3> words;
};

using KeyDigestList = absl::InlinedVector<KeyDigest, 4>;

inline KeyDigestList compute_digests(std::span<const metadata::CacheKey> keys) {
  return {keys.begin(), keys.end()};
}

}  // namespace arenafs::metadata_server
