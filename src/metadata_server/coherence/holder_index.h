#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <deque>
#include <span>
#include <vector>

#include "base/identifiers.h"
#include "metadata_server/coherence/key_digest.h"

namespace arenafs::metadata_server {

// Ascending and free of duplicates.
using HolderList = absl::InlinedVector<Generation, 2>;

// A many-to-many relation between keys and members. A key with one holder takes
// one 16-byte slot of a hash table, and one with up to six 32 bytes more. Each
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
  // Some time after prefetch_key(), starts to load the holders of `key`.
  void prefetch_holders(const KeyDigest& key) const;

  size_t get_pair_count() const { return pair_count_; }
  // Includes the pairs of removed members.
  size_t get_stored_pair_count() const { return stored_pair_count_; }

 private:
  // Identifies a member from its first key until its removal.
  using Token = uint32_t;
  static constexpr Token kNoToken = 0;
  // In a shard, this plus an index denotes an element of `token_lists_`.
  static constexpr Token kFirstList = Token{1} << 31;
  // Sorted.
  using TokenList = absl::InlinedVector<Token, 6>;
  // Sharding bounds the duration of one rehash or sweep.
  static constexpr int kShardBitCount = 8;
  static constexpr size_t kMinSweepSize = 64;
  // Spreads the sweeps out, because a mass removal makes all of them due.
  static constexpr size_t kSweptPairsPerAddition = 32;

  struct Holder {
    Token token = kNoToken;
    size_t key_count = 0;
  };

  struct Shard {
    absl::flat_hash_map<KeyDigest, Token> tokens;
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
  bool insert_token(Shard& shard, const KeyDigest& key, Token token);
  // Returns the number of erased tokens. Sets the shard's `value` to kNoToken
  // if none remains.
  size_t erase_tokens(Token& value,
                      absl::FunctionRef<bool(Token)> should_erase);
  // The results of these two are valid until the index changes.
  std::span<const Token> get_tokens(const Token& value) const;
  std::span<const Token> find_tokens(const KeyDigest& key) const;
  HolderList list_generations(std::span<const Token> tokens) const;
  Holder& acquire_holder(Generation generation);
  // Frees the pairs of removed members.
  void sweep_shard(Shard& shard);

  std::array<Shard, size_t{1} << kShardBitCount> shards_;
  std::deque<TokenList> token_lists_;
  std::vector<Token> free_lists_;
  absl::flat_hash_map<Generation, Holder> holders_;
  absl::flat_hash_map<Token, Generation> generations_;
  // The tokens that were in use at the last wrap-around of `last_token_`.
  absl::flat_hash_set<Token> reserved_tokens_;
  Token last_token_ = kNoToken;
  size_t pair_count_ = 0;
  size_t stored_pair_count_ = 0;
  // The pairs that were added since the last sweep.
  size_t addition_count_ = 0;
};

}  // namespace arenafs::metadata_server
