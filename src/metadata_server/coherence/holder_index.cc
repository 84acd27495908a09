#include "metadata_server/coherence/holder_index.h"

#include <algorithm>

namespace arenafs::metadata_server {

size_t HolderIndex::add_holder(const KeyDigest& key, Generation generation) {
  Shard& shard = shards_[get_shard_index(key)];
  std::shared_lock holders_lock(holders_mutex_);
  auto entry = holders_.find(generation);
  for (; entry == holders_.end(); entry = holders_.find(generation)) {
    holders_lock.unlock();
    register_holder(generation);
    holders_lock.lock();
  }
  Holder& holder = entry->second;
  const std::scoped_lock lock(shard.mutex);
  if (!shard.insert_token(key, holder.token)) return holder.key_count;
  const size_t pair_count = ++pair_count_;
  if (obsolete_pair_count_ > pair_count / 4 &&
      ++addition_count_ * kSweptPairsPerAddition >= shard.pair_count &&
      shard.pair_count >= shard.sweep_size) {
    sweep_shard(shard);
  }
  return ++holder.key_count;
}

bool HolderIndex::has_holder(const KeyDigest& key,
                             Generation generation) const {
  const Shard& shard = shards_[get_shard_index(key)];
  const std::shared_lock holders_lock(holders_mutex_);
  const std::scoped_lock lock(shard.mutex);
  const auto holder = holders_.find(generation);
  return holder != holders_.end() &&
         std::ranges::binary_search(shard.find_tokens(key),
                                    holder->second.token);
}

HolderList HolderIndex::get_holders(const KeyDigest& key) const {
  const Shard& shard = shards_[get_shard_index(key)];
  const std::shared_lock holders_lock(holders_mutex_);
  const std::scoped_lock lock(shard.mutex);
  return list_generations(shard.find_tokens(key));
}

HolderList HolderIndex::take_holders(const KeyDigest& key) {
  Shard& shard = shards_[get_shard_index(key)];
  const std::shared_lock holders_lock(holders_mutex_);
  const std::scoped_lock lock(shard.mutex);
  const auto entry = shard.tokens.find(key);
  if (entry == shard.tokens.end()) return {};
  HolderList generations = list_generations(shard.get_tokens(entry->second));
  for (const Generation generation : generations) {
    --holders_.at(generation).key_count;
  }
  pair_count_ -= generations.size();
  obsolete_pair_count_ -=
      shard.erase_tokens(entry->second, [](Token /*token*/) { return true; }) -
      generations.size();
  shard.tokens.erase(entry);
  return generations;
}

void HolderIndex::remove_pair(const KeyDigest& key, Generation generation) {
  Shard& shard = shards_[get_shard_index(key)];
  const std::shared_lock holders_lock(holders_mutex_);
  const std::scoped_lock lock(shard.mutex);
  const auto holder = holders_.find(generation);
  const auto entry = shard.tokens.find(key);
  if (holder == holders_.end() || entry == shard.tokens.end()) return;
  const size_t erased_count = shard.erase_tokens(
      entry->second,
      [&](Token token) { return token == holder->second.token; });
  if (entry->second == kNoToken) shard.tokens.erase(entry);
  holder->second.key_count -= erased_count;
  pair_count_ -= erased_count;
}

void HolderIndex::remove_holder(Generation generation) {
  const std::scoped_lock holders_lock(holders_mutex_);
  const auto holder = holders_.find(generation);
  if (holder == holders_.end()) return;
  pair_count_ -= holder->second.key_count;
  obsolete_pair_count_ += holder->second.key_count;
  token_owners_.erase(holder->second.token);
  holders_.erase(holder);
}

size_t HolderIndex::get_key_count(Generation generation) const {
  const std::shared_lock holders_lock(holders_mutex_);
  const auto holder = holders_.find(generation);
  return holder == holders_.end() ? 0 : holder->second.key_count.load();
}

void HolderIndex::prefetch_key(const KeyDigest& key) const {
  const Shard& shard = shards_[get_shard_index(key)];
  const std::scoped_lock lock(shard.mutex);
  shard.tokens.prefetch(key);
}

bool HolderIndex::Shard::insert_token(const KeyDigest& key, Token token) {
  const auto [entry, is_new] = tokens.try_emplace(key, token);
  Token& value = entry->second;
  if (value == token) {
    if (is_new) ++pair_count;
    return is_new;
  }
  if (value < kFirstList) {
    if (free_lists.empty()) {
      free_lists.push_back(kFirstList + token_lists.size());
      token_lists.emplace_back();
    }
    token_lists[free_lists.back() - kFirstList].push_back(value);
    value = free_lists.back();
    free_lists.pop_back();
  }
  TokenList& list = token_lists[value - kFirstList];
  auto* const position = std::ranges::lower_bound(list, token);
  if (position != list.end() && *position == token) return false;
  list.insert(position, token);
  ++pair_count;
  return true;
}

size_t HolderIndex::Shard::erase_tokens(
    Token& value, absl::FunctionRef<bool(Token)> should_erase) {
  if (value < kFirstList) {
    if (!should_erase(value)) return 0;
    value = kNoToken;
    --pair_count;
    return 1;
  }
  TokenList& list = token_lists[value - kFirstList];
  const size_t erased_count =
      list.end() - std::remove_if(list.begin(), list.end(), should_erase);
  list.resize(list.size() - erased_count);
  if (list.empty()) {
    list.shrink_to_fit();
    free_lists.push_back(std::exchange(value, kNoToken));
  }
  pair_count -= erased_count;
  return erased_count;
}

std::span<const HolderIndex::Token> HolderIndex::Shard::get_tokens(
    const Token& value) const {
  if (value < kFirstList) return {&value, 1};
  return token_lists[value - kFirstList];
}

std::span<const HolderIndex::Token> HolderIndex::Shard::find_tokens(
    const KeyDigest& key) const {
  const auto entry = tokens.find(key);
  if (entry == tokens.end()) return {};
  return get_tokens(entry->second);
}

HolderList HolderIndex::list_generations(std::span<const Token> tokens) const {
  HolderList generations;
  for (const Token token : tokens) {
    const auto owner = token_owners_.find(token);
    if (owner != token_owners_.end()) {
      generations.push_back(owner->second->generation);
    }
  }
  std::sort(generations.begin(), generations.end());
  return generations;
}

void HolderIndex::register_holder(Generation generation) {
  const std::scoped_lock holders_lock(holders_mutex_);
  Holder& holder = holders_[generation];
  holder.generation = generation;
  // A token is reused only after a sweep has freed its pairs.
  while (holder.token == kNoToken) {
    if (++last_token_ == kFirstList) {
      last_token_ = kNoToken;
      for (Shard& shard : shards_) {
        const std::scoped_lock lock(shard.mutex);
        sweep_shard(shard);
      }
      reserved_tokens_.clear();
      for (const auto& entry : token_owners_)
        reserved_tokens_.insert(entry.first);
    } else if (!reserved_tokens_.contains(last_token_)) {
      holder.token = last_token_;
      token_owners_[holder.token] = &holder;
    }
  }
}

void HolderIndex::sweep_shard(Shard& shard) {
  const auto is_removed = [this](Token token) {
    return !token_owners_.contains(token);
  };
  addition_count_ = 0;
  const size_t previous_count = shard.pair_count;
  absl::erase_if(shard.tokens, [&](auto& entry) {
    shard.erase_tokens(entry.second, is_removed);
    return entry.second == kNoToken;
  });
  obsolete_pair_count_ -= previous_count - shard.pair_count;
  shard.sweep_size = std::max(kMinSweepSize, shard.pair_count * 3 / 2);
}

}  // namespace arenafs::metadata_server
