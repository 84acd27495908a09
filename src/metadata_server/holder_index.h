#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/identifiers.h"

namespace arenafs::metadata_server {

// Ascending and free of duplicates.
using HolderList = absl::InlinedVector<Generation, 2>;

// A many-to-many relation between keys and members. The cost of each operation
// is proportional to the pairs that it changes.
template <typename Key>
class HolderIndex {
 public:
  void add_holder(const Key& key, Generation generation) {
    auto& [stored_key, holders] = *get_shard(key).try_emplace(key).first;
    const auto position =
        std::lower_bound(holders.begin(), holders.end(), generation);
    if (position != holders.end() && *position == generation) return;
    holders.insert(position, generation);
    keys_by_holder_[generation].insert(&stored_key);
    ++pair_count_;
  }

  bool has_holder(const Key& key, Generation generation) const {
    const Shard& shard = shards_[get_shard_index(key)];
    const auto entry = shard.find(key);
    return entry != shard.end() &&
           std::binary_search(entry->second.begin(), entry->second.end(),
                              generation);
  }

  // Removes `key` and returns its holders.
  HolderList take_holders(const Key& key) {
    Shard& shard = get_shard(key);
    const auto entry = shard.find(key);
    if (entry == shard.end()) return {};
    HolderList holders = std::move(entry->second);
    for (const Generation generation : holders) {
      keys_by_holder_.at(generation).erase(&entry->first);
    }
    pair_count_ -= holders.size();
    shard.erase(entry);
    return holders;
  }

  void remove_holder(Generation generation) {
    const auto node = keys_by_holder_.extract(generation);
    if (node.empty()) return;
    for (const Key* key : node.mapped()) {
      Shard& shard = get_shard(*key);
      const auto entry = shard.find(*key);
      HolderList& holders = entry->second;
      holders.erase(
          std::lower_bound(holders.begin(), holders.end(), generation));
      if (holders.empty()) shard.erase(entry);
    }
    pair_count_ -= node.mapped().size();
  }

  size_t get_pair_count() const { return pair_count_; }
  size_t get_key_count(Generation generation) const {
    const auto entry = keys_by_holder_.find(generation);
    return entry == keys_by_holder_.end() ? 0 : entry->second.size();
  }

 private:
  using Shard = absl::node_hash_map<Key, HolderList>;

  // Sharding bounds the duration of one rehash.
  static constexpr int kShardBitCount = 7;

  // Uses the high bits of the hash, because a shard uses the low ones.
  static size_t get_shard_index(const Key& key) {
    return absl::Hash<Key>()(key) >> (64 - kShardBitCount);
  }
  Shard& get_shard(const Key& key) { return shards_[get_shard_index(key)]; }

  std::array<Shard, size_t{1} << kShardBitCount> shards_;
  // The pointers refer to the keys in `shards_`.
  absl::node_hash_map<Generation, absl::flat_hash_set<const Key*>>
      keys_by_holder_;
  size_t pair_count_ = 0;
};

}  // namespace arenafs::metadata_server
