#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <vector>

#include "base/identifiers.h"
#include "base/prefetch.h"
#include "metadata_server/coherence/key_digest.h"

namespace arenafs::metadata_server {

// Ascending and free of duplicates.
using HolderList = absl::InlinedVector<Generation, 2>;

// A many-to-many relation between keys and members. A key with one holder takes
// one 16-byte slot of a hash table, and one with up to six 32 bytes more. Each
// operation takes amortized constant time per pair that it adds or returns.
// Thread-safe.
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
  void prefetch_key(const KeyDigest& key) const;

  size_t get_key_count(Generation generation) const;
  size_t get_pair_count() const { return pair_count_; }
  // Includes the pairs of removed members.
  size_t get_stored_pair_count() const {
    return pair_count_ + obsolete_pair_count_;
  }

 private:
  // Identifies a member from its first key until its removal.
  using Token = uint32_t;
  static constexpr Token kNoToken = 0;
  // In a shard, this plus an index denotes an element of `token_lists`.
  static constexpr Token kFirstList = Token{1} << 31;
  // Sorted.
  using TokenList = absl::InlinedVector<Token, 6>;
  // Sharding bounds the duration of one rehash or sweep.
  static constexpr int kShardBitCount = 10;
  static constexpr size_t kMinSweepSize = 16;
  // Spreads the sweeps out, because a mass removal makes all of them due.
  static constexpr size_t kSweptPairsPerAddition = 32;

  struct Holder {
    Generation generation{};
    Token token = kNoToken;
    std::atomic<size_t> key_count = 0;
  };

  struct alignas(kCacheLineSize) Shard {
    // Returns false if the pair is present.
    bool insert_token(const KeyDigest& key, Token token);
    // Returns the number of erased tokens. Sets `value`, which is an element of
    // `tokens`, to kNoToken if none remains.
    size_t erase_tokens(Token& value,
                        absl::FunctionRef<bool(Token)> should_erase);
    // The results of these two are valid until the shard changes.
    std::span<const Token> get_tokens(const Token& value) const;
    std::span<const Token> find_tokens(const KeyDigest& key) const;

    absl::flat_hash_map<KeyDigest, Token> tokens;
    mutable std::mutex mutex;
    std::vector<TokenList> token_lists;
    std::vector<Token> free_lists;
    size_t pair_count = 0;
    // The `pair_count` from which the next sweep is due, if at least a fifth
    // of all stored pairs belong to removed members.
    size_t sweep_size = kMinSweepSize;
  };

  // Uses the high bits of the hash, because a shard uses the low ones.
  static size_t get_shard_index(const KeyDigest& key) {
    return absl::Hash<KeyDigest>()(key) >> (64 - kShardBitCount);
  }
  void register_holder(Generation generation);
  // These two require `holders_mutex_` and the shard's mutex.
  HolderList list_generations(std::span<const Token> tokens) const;
  // Frees the pairs of removed members.
  void sweep_shard(Shard& shard);

  std::vector<Shard> shards_{size_t{1} << kShardBitCount};
  absl::node_hash_map<Generation, Holder> holders_;
  absl::flat_hash_map<Token, Holder*> token_owners_;
  // The tokens that were in use at the last wrap-around of `last_token_`.
  absl::flat_hash_set<Token> reserved_tokens_;
  Token last_token_ = kNoToken;
  // Guards the four members above. It is locked before the mutex of a shard.
  alignas(kCacheLineSize) mutable std::shared_mutex holders_mutex_;
  std::atomic<size_t> pair_count_ = 0;
  std::atomic<size_t> obsolete_pair_count_ = 0;
  // The pairs that were added since the last sweep.
  std::atomic<size_t> addition_count_ = 0;
};

}  // namespace arenafs::metadata_server
