#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>

namespace arenafs {

// A map that evicts its least recently used values above a total byte size.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(uint64_t capacity) : capacity_(capacity) {}

  // Returns null if `key` is absent. Valid until the next modification.
  const Value* find(const Key& key) {
    const auto position = index_.find(key);
    if (position == index_.end()) return nullptr;
    items_.splice(items_.begin(), items_, position->second);
    return &position->second->value;
  }

  // Does not count as a use.
  bool contains(const Key& key) const { return index_.contains(key); }

  // `heap_size` is the memory that `key` and `value` own.
  void insert(const Key& key, Value value, uint64_t heap_size) {
    erase(key);
    const uint64_t size = heap_size + 2 * sizeof(Item) + 32;
    items_.push_front({key, std::move(value), size});
    index_.emplace(key, items_.begin());
    total_size_ += size;
    set_capacity(capacity_);
  }

  void set_capacity(uint64_t capacity) {
    capacity_ = capacity;
    while (total_size_ > capacity_) erase(items_.back().key);
  }

  uint64_t get_total_size() const { return total_size_; }
  uint64_t get_free_size() const { return capacity_ - total_size_; }
  // Returns the key that would be evicted next, or null.
  const Key* find_oldest_key() const {
    return items_.empty() ? nullptr : &items_.back().key;
  }

  void erase(const Key& key) {
    const auto node = index_.extract(key);
    if (node.empty()) return;
    total_size_ -= node.mapped()->size;
    items_.erase(node.mapped());
  }

  void clear() {
    index_.clear();
    items_.clear();
    total_size_ = 0;
  }

 private:
  struct Item {
    Key key;
    Value value;
    uint64_t size;
  };

  uint64_t capacity_;
  uint64_t total_size_ = 0;
  // Most recently used first.
  std::list<Item> items_;
  absl::flat_hash_map<Key, typename std::list<Item>::iterator> index_;
};

}  // namespace arenafs
