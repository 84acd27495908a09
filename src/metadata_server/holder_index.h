#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "base/identifiers.h"
#include "metadata/effects.h"

namespace arenafs::metadata_server {

// Ascending and free of duplicates.
using HolderList = absl::InlinedVector<Generation, 2>;

// Stands for a CacheKey in 12 bytes: an inode's number, or 95 bits of a keyed
// hash of a directory entry. See journal/leader-throughput.md.
struct KeyDigest {
  // Implicit, because a digest is only another form of the key.
  KeyDigest(InodeId inode_id);               // NOLINT(google-explicit-*)
  KeyDigest(const metadata::CacheKey& key);  // NOLINT(google-explicit-*)

  bool is_inode() const { return words[2] == 0; }
  bool operator==(const KeyDigest&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const KeyDigest& digest) {
    return Hash::combine(std::move(hash),
                         uint64_t{digest.words[1]} << 32 | digest.words[0]);
  }

  std::array<uint32_t, 3> words{};
};

// A many-to-many relation between keys and members. A key with one holder takes
// one 16-byte slot of a hash table, and a further holder 4 bytes. Each
// operation takes amortized constant time per pair that it adds or returns.
class HolderIndex {
 public:
  // Returns the number of keys that the member then holds.
  size_t add_holder(const KeyDigest& key, Generation generation);
  bool has_holder(const KeyDigest& key, Generation generation) const;
  HolderList get_holders(const KeyDigest& key) const;
  // Removes `key` and returns its holders.
  HolderList take_holders(const KeyDigest& key);
  void remove_pair(const KeyDigest& key, Generation generation);
  // The member's pairs stay in memory until their shard is swept.
  void remove_holder(Generation generation);
  // Starts to load the slot of `key` into the CPU's cache.
  void prefetch_key(const KeyDigest& key) const {
    shards_[get_shard_index(key)].tokens.prefetch(key);
  }

  size_t get_pair_count() const { return pair_count_; }
  // Includes the pairs of removed members.
  size_t get_stored_pair_count() const { return stored_pair_count_; }

 private:
  // Identifies a member from its first key until its removal.
  using Token = uint32_t;
  static constexpr Token kSeveralTokens = 0;
  // Sharding bounds the duration of one rehash or sweep.
  static constexpr int kShardBitCount = 8;
  static constexpr size_t kMinSweepSize = 64;
  // Spreads the sweeps out, because a mass removal makes all of them due.
  static constexpr size_t kSweptPairsPerAddition = 32;

  struct Holder {
    Generation generation{};
    size_t key_count = 0;
  };

  struct Shard {
    absl::flat_hash_map<KeyDigest, Token> tokens;
    // For the keys with kSeveralTokens. Each list is sorted.
    absl::flat_hash_map<KeyDigest, std::vector<Token>> token_lists;
    size_t pair_count = 0;
    // The `pair_count` from which the next sweep is due, if at least a fifth
    // of all stored pairs belong to removed members.
    size_t sweep_size = kMinSweepSize;
  };

  // Uses the high bits of the hash, because a shard uses the low ones.
  static size_t get_shard_index(const KeyDigest& key) {
    return absl::Hash<KeyDigest>()(key) >> (64 - kShardBitCount);
  }
  // Returns false if the pair is present.
  static bool insert_token(Shard& shard, const KeyDigest& key, Token token);
  // Valid until the shard changes.
  std::span<const Token> find_tokens(const KeyDigest& key) const;
  Token acquire_token(Generation generation);
  // Frees the pairs of removed members.
  void sweep_shard(Shard& shard);

  std::array<Shard, size_t{1} << kShardBitCount> shards_;
  absl::flat_hash_map<Generation, Token> tokens_;
  absl::flat_hash_map<Token, Holder> holders_;
  // The tokens that were in use at the last wrap-around of `last_token_`.
  absl::flat_hash_set<Token> reserved_tokens_;
  Token last_token_ = kSeveralTokens;
  size_t pair_count_ = 0;
  size_t stored_pair_count_ = 0;
  // The pairs that were added since the last sweep.
  size_t addition_count_ = 0;
};

}  // namespace arenafs::metadata_server
