#include "metadata_server/coherence/holder_index.h"

#include <algorithm>

#include "base/prefetch.h"

namespace arenafs::metadata_server {

size_t HolderIndex::add_holder(const KeyDigest& key, Generation generation) {
  Shard& shard = shards_[get_shard_index(key)];
  auto& [token, key_count] = acquire_holder(generation);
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
  const auto holder = holders_.find(generation);
  return holder != holders_.end() &&
         std::ranges::binary_search(find_tokens(key), holder->second.token);
}

HolderList HolderIndex::get_holders(const KeyDigest& key) const {
  return list_generations(find_tokens(key));
}

HolderList HolderIndex::take_holders(const KeyDigest& key) {
  Shard& shard = shards_[get_shard_index(key)];
  const auto entry = shard.tokens.find(key);
  if (entry == shard.tokens.end()) return {};
  const std::span<const Token> tokens = get_tokens(entry->second);
  HolderList generations = list_generations(tokens);
  for (const Generation generation : generations) {
    --holders_.at(generation).key_count;
  }
  pair_count_ -= generations.size();
  shard.pair_count -= tokens.size();
  stored_pair_count_ -= tokens.size();
  erase_tokens(entry->second, [](Token /*token*/) { return true; });
  shard.tokens.erase(entry);
  return generations;
}

void HolderIndex::remove_pair(const KeyDigest& key, Generation generation) {
  if (!has_holder(key, generation)) return;
  Holder& holder = holders_.at(generation);
  Shard& shard = shards_[get_shard_index(key)];
  const auto entry = shard.tokens.find(key);
  erase_tokens(entry->second,
               [&](Token token) { return token == holder.token; });
  if (entry->second == kNoToken) shard.tokens.erase(entry);
  --shard.pair_count;
  --stored_pair_count_;
  --holder.key_count;
  --pair_count_;
}

void HolderIndex::remove_holder(Generation generation) {
  const auto holder = holders_.extract(generation);
  if (holder.empty()) return;
  pair_count_ -= holder.mapped().key_count;
  generations_.erase(holder.mapped().token);
}

void HolderIndex::prefetch_holders(const KeyDigest& key) const {
  const auto& tokens = shards_[get_shard_index(key)].tokens;
  const auto entry = tokens.find(key);
  if (entry != tokens.end() && entry->second >= kFirstList) {
    prefetch_bytes(&token_lists_[entry->second - kFirstList],
                   sizeof(TokenList));
  }
}

bool HolderIndex::insert_token(Shard& shard, const KeyDigest& key,
                               Token token) {
  const auto [entry, is_new] = shard.tokens.try_emplace(key, token);
  Token& value = entry->second;
  if (value == token) return is_new;
  if (value < kFirstList) {
    if (free_lists_.empty()) {
      free_lists_.push_back(kFirstList + token_lists_.size());
      token_lists_.emplace_back();
    }
    token_lists_[free_lists_.back() - kFirstList].push_back(value);
    value = free_lists_.back();
    free_lists_.pop_back();
  }
  TokenList& tokens = token_lists_[value - kFirstList];
  auto* const position = std::ranges::lower_bound(tokens, token);
  if (position != tokens.end() && *position == token) return false;
  tokens.insert(position, token);
  return true;
}

size_t HolderIndex::erase_tokens(Token& value,
                                 absl::FunctionRef<bool(Token)> should_erase) {
  if (value < kFirstList) {
    if (!should_erase(value)) return 0;
    value = kNoToken;
    return 1;
  }
  TokenList& tokens = token_lists_[value - kFirstList];
  const size_t erased_count =
      tokens.end() - std::remove_if(tokens.begin(), tokens.end(), should_erase);
  tokens.resize(tokens.size() - erased_count);
  if (tokens.empty()) {
    tokens.shrink_to_fit();
    free_lists_.push_back(std::exchange(value, kNoToken));
  }
  return erased_count;
}

std::span<const HolderIndex::Token> HolderIndex::get_tokens(
    const Token& value) const {
  if (value < kFirstList) return {&value, 1};
  return token_lists_[value - kFirstList];
}

std::span<const HolderIndex::Token> HolderIndex::find_tokens(
    const KeyDigest& key) const {
  const Shard& shard = shards_[get_shard_index(key)];
  const auto entry = shard.tokens.find(key);
  if (entry == shard.tokens.end()) return {};
  return get_tokens(entry->second);
}

HolderList HolderIndex::list_generations(std::span<const Token> tokens) const {
  HolderList generations;
  for (const Token token : tokens) {
    const auto entry = generations_.find(token);
    if (entry != generations_.end()) generations.push_back(entry->second);
  }
  std::sort(generations.begin(), generations.end());
  return generations;
}

HolderIndex::Holder& HolderIndex::acquire_holder(Generation generation) {
  Holder& holder = holders_[generation];
  // A token is reused only after a sweep has freed its pairs.
  while (holder.token == kNoToken) {
    if (++last_token_ == kFirstList) {
      last_token_ = kNoToken;
      for (Shard& shard : shards_) sweep_shard(shard);
      reserved_tokens_.clear();
      for (const auto& entry : generations_)
        reserved_tokens_.insert(entry.first);
    } else if (!reserved_tokens_.contains(last_token_)) {
      holder.token = last_token_;
      generations_[holder.token] = generation;
    }
  }
  return holder;
}

void HolderIndex::sweep_shard(Shard& shard) {
  const auto is_removed = [this](Token token) {
    return !generations_.contains(token);
  };
  addition_count_ = 0;
  stored_pair_count_ -= shard.pair_count;
  absl::erase_if(shard.tokens, [&](auto& entry) {
    shard.pair_count -= erase_tokens(entry.second, is_removed);
    return entry.second == kNoToken;
  });
  stored_pair_count_ += shard.pair_count;
  shard.sweep_size = std::max(kMinSweepSize, shard.pair_count * 3 / 2);
}

}  // namespace arenafs::metadata_server
