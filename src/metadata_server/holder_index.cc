#include "metadata_server/holder_index.h"

#include <sodium.h>

#include <algorithm>
#include <cstring>

namespace arenafs::metadata_server {
namespace {

using HashKey = std::array<uint64_t, 2>;
static_assert(sizeof(HashKey) == crypto_shorthash_siphashx24_KEYBYTES);

// Secret, so that nobody can choose names that collide. No behaviour depends on
// its value, so it need not come from the Runtime.
HashKey get_hash_key() {
  static const HashKey key = [] {
    HashKey generated{};
    randombytes_buf(generated.data(), sizeof(generated));
    return generated;
  }();
  return key;
}

}  // namespace

KeyDigest::KeyDigest(InodeId inode_id) {
  std::memcpy(words.data(), &inode_id, sizeof(inode_id));
}

KeyDigest::KeyDigest(const metadata::CacheKey& key) : KeyDigest(key.inode_id) {
  if (key.name.empty()) return;
  absl::InlinedVector<unsigned char, 128> input(sizeof(key.inode_id) +
                                                key.name.size());
  std::memcpy(input.data(), &key.inode_id, sizeof(key.inode_id));
  std::copy(key.name.begin(), key.name.end(), &input[sizeof(key.inode_id)]);
  const HashKey hash_key = get_hash_key();
  std::array<unsigned char, crypto_shorthash_siphashx24_BYTES> hash{};
  crypto_shorthash_siphashx24(
      hash.data(), input.data(), input.size(),
      reinterpret_cast<const unsigned char*>(hash_key.data()));
  std::memcpy(words.data(), hash.data(), sizeof(words));
  words[2] |= 1;
}

size_t HolderIndex::add_holder(const KeyDigest& key, Generation generation) {
  Shard& shard = shards_[get_shard_index(key)];
  const Token token = acquire_token(generation);
  size_t& key_count = holders_.at(token).key_count;
  if (!insert_token(shard, key, token)) return key_count;
  ++pair_count_;
  ++stored_pair_count_;
  ++addition_count_;
  if (++shard.pair_count >= shard.sweep_size &&
      addition_count_ * kSweptPairsPerAddition >= shard.pair_count &&
      stored_pair_count_ > pair_count_ + pair_count_ / 4) {
    sweep_shard(shard);
  }
  return ++key_count;
}

bool HolderIndex::has_holder(const KeyDigest& key,
                             Generation generation) const {
  const auto token = tokens_.find(generation);
  return token != tokens_.end() &&
         std::ranges::binary_search(find_tokens(key), token->second);
}

HolderList HolderIndex::get_holders(const KeyDigest& key) const {
  HolderList generations;
  for (const Token token : find_tokens(key)) {
    const auto holder = holders_.find(token);
    if (holder != holders_.end()) {
      generations.push_back(holder->second.generation);
    }
  }
  std::sort(generations.begin(), generations.end());
  return generations;
}

HolderList HolderIndex::take_holders(const KeyDigest& key) {
  const size_t token_count = find_tokens(key).size();
  if (token_count == 0) return {};
  HolderList generations = get_holders(key);
  for (const Generation generation : generations) {
    --holders_.at(tokens_.at(generation)).key_count;
  }
  pair_count_ -= generations.size();
  Shard& shard = shards_[get_shard_index(key)];
  shard.pair_count -= token_count;
  stored_pair_count_ -= token_count;
  if (shard.tokens.extract(key).mapped() == kSeveralTokens) {
    shard.token_lists.erase(key);
  }
  return generations;
}

void HolderIndex::remove_pair(const KeyDigest& key, Generation generation) {
  if (!has_holder(key, generation)) return;
  if (find_tokens(key).size() == 1) {
    take_holders(key);
    return;
  }
  const Token token = tokens_.at(generation);
  Shard& shard = shards_[get_shard_index(key)];
  std::erase(shard.token_lists.at(key), token);
  --shard.pair_count;
  --stored_pair_count_;
  --holders_.at(token).key_count;
  --pair_count_;
}

void HolderIndex::remove_holder(Generation generation) {
  const auto token = tokens_.extract(generation);
  if (token.empty()) return;
  pair_count_ -= holders_.extract(token.mapped()).mapped().key_count;
}

bool HolderIndex::insert_token(Shard& shard, const KeyDigest& key,
                               Token token) {
  const auto [entry, is_new] = shard.tokens.try_emplace(key, token);
  if (entry->second == token) return is_new;
  std::vector<Token>& tokens = shard.token_lists[key];
  if (entry->second != kSeveralTokens) {
    tokens.push_back(std::exchange(entry->second, kSeveralTokens));
  }
  const auto position = std::ranges::lower_bound(tokens, token);
  if (position != tokens.end() && *position == token) return false;
  tokens.insert(position, token);
  return true;
}

std::span<const HolderIndex::Token> HolderIndex::find_tokens(
    const KeyDigest& key) const {
  const Shard& shard = shards_[get_shard_index(key)];
  const auto entry = shard.tokens.find(key);
  if (entry == shard.tokens.end()) return {};
  if (entry->second != kSeveralTokens) return {&entry->second, 1};
  return shard.token_lists.at(key);
}

HolderIndex::Token HolderIndex::acquire_token(Generation generation) {
  Token& token = tokens_[generation];
  // A token is reused only after a sweep has freed its pairs.
  while (token == kSeveralTokens) {
    if (++last_token_ == kSeveralTokens) {
      for (Shard& shard : shards_) sweep_shard(shard);
      reserved_tokens_.clear();
      for (const auto& [used, holder] : holders_) reserved_tokens_.insert(used);
    } else if (!reserved_tokens_.contains(last_token_)) {
      token = last_token_;
      holders_[token].generation = generation;
    }
  }
  return token;
}

void HolderIndex::sweep_shard(Shard& shard) {
  const auto is_removed = [this](Token token) {
    return !holders_.contains(token);
  };
  addition_count_ = 0;
  stored_pair_count_ -= shard.pair_count;
  absl::erase_if(shard.token_lists, [&](auto& entry) {
    shard.pair_count -= std::erase_if(entry.second, is_removed);
    if (entry.second.empty()) shard.tokens.erase(entry.first);
    return entry.second.empty();
  });
  shard.pair_count -= absl::erase_if(shard.tokens, [&](const auto& entry) {
    return entry.second != kSeveralTokens && is_removed(entry.second);
  });
  stored_pair_count_ += shard.pair_count;
  shard.sweep_size = std::max(kMinSweepSize, shard.pair_count * 3 / 2);
}

}  // namespace arenafs::metadata_server
