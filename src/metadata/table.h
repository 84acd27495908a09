#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"

namespace arenafs::metadata {

// absl::btree_map with larger nodes. Its default of 256 bytes holds only four
// inodes or entries, which makes the tree deep (journal/state-store.md).
inline constexpr int kTableNodeSize = 2048;
template <typename Key, typename Row>
using WideMap = absl::container_internal::btree_map_container<
    absl::container_internal::btree<absl::container_internal::map_params<
        Key, Row, std::less<Key>, std::allocator<std::pair<const Key, Row>>,
        kTableNodeSize, /*IsMulti=*/false>>>;

template <typename Iterator>
struct IteratorRange {
  Iterator first;
  Iterator last;

  Iterator begin() const { return first; }
  Iterator end() const { return last; }
  bool empty() const { return first == last; }
};

// Returns the elements of an ordered container with keys in [first, last].
// Requires first <= last.
template <typename Container>
IteratorRange<typename Container::const_iterator> get_key_range(
    const Container& container, const typename Container::key_type& first,
    const typename Container::key_type& last) {
  return {container.lower_bound(first), container.upper_bound(last)};
}

// An ordered map with copy-on-write snapshots. An insertion or erasure
// invalidates every pointer and iterator into the table. A mutable pointer must
// not be kept across the construction of a Cursor.
template <typename KeyType, typename RowType>
class Table {
 public:
  using Key = KeyType;
  using Row = RowType;
  using Map = WideMap<Key, Row>;

  // Visits the rows as they were at its construction, in key order, while the
  // table changes. The table must outlive it.
  class Cursor {
   public:
    explicit Cursor(const Table& table) : table_(table) {
      if (!table.rows_.empty()) last_key_ = table.rows_.rbegin()->first;
      table.cursors_.push_back(this);
    }
    Cursor(const Cursor&) = delete;
    Cursor& operator=(const Cursor&) = delete;
    ~Cursor() { std::erase(table_.cursors_, this); }

    // Calls visit(key, row) for the next rows until it returns false. Returns
    // true if the rows ran out first. `visit` must not change the table.
    template <typename Visitor>
    bool visit_rows(Visitor visit) {
      if (!last_key_) return true;
      const Map& rows = table_.rows_;
      auto live = visited_key_ ? rows.upper_bound(*visited_key_) : rows.begin();
      const auto end = rows.upper_bound(*last_key_);
      while (live != end || !saved_rows_.empty()) {
        const auto saved = saved_rows_.begin();
        if (saved == saved_rows_.end() ||
            (live != end && live->first < saved->first)) {
          visited_key_ = live->first;
          if (!visit(live->first, live->second)) return false;
          ++live;
          continue;
        }
        if (live != end && live->first == saved->first) ++live;
        visited_key_ = saved->first;
        const std::optional<Row> row = std::move(saved->second);
        saved_rows_.erase(saved);
        if (row && !visit(*visited_key_, *row)) return false;
      }
      last_key_.reset();
      return true;
    }

   private:
    friend class Table;

    void save_row(const Key& key) {
      if (!last_key_ || *last_key_ < key) return;
      if (visited_key_ && !(*visited_key_ < key)) return;
      const auto [saved, is_first_change] = saved_rows_.try_emplace(key);
      if (!is_first_change) return;
      if (const Row* row = table_.find_row(key)) saved->second = *row;
    }

    const Table& table_;
    // The keys in (visited_key_, last_key_] remain; none without last_key_.
    std::optional<Key> visited_key_;
    std::optional<Key> last_key_;
    // The original rows of the remaining keys that have changed. An empty value
    // means that the key was absent.
    absl::btree_map<Key, std::optional<Row>> saved_rows_;
  };

  Table() = default;
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;

  const Map& get_rows() const { return rows_; }
  auto get_range(const Key& first, const Key& last) const {
    return get_key_range(rows_, first, last);
  }

  // Returns null if `key` is absent.
  const Row* find_row(const Key& key) const {
    const auto iterator = rows_.find(key);
    return iterator == rows_.end() ? nullptr : &iterator->second;
  }

  // Requires that `key` is present.
  const Row& get_row(const Key& key) const {
    const Row* row = find_row(key);
    CHECK(row != nullptr);
    return *row;
  }
  Row& edit_row(const Key& key) {
    save_row(key);
    const auto iterator = rows_.find(key);
    CHECK(iterator != rows_.end());
    return iterator->second;
  }

  // Inserts or replaces.
  Row& put_row(Key key, Row row) {
    save_row(key);
    return rows_.insert_or_assign(std::move(key), std::move(row)).first->second;
  }

  // Inserts without a search. Returns false unless `key` exceeds every key.
  bool append_row(Key key, Row row) {
    if (!rows_.empty() && !(rows_.rbegin()->first < key)) return false;
    save_row(key);
    rows_.emplace_hint(rows_.end(), std::move(key), std::move(row));
    return true;
  }

  // Returns whether `key` was present.
  bool erase_row(Key key) {
    save_row(key);
    return rows_.erase(key) != 0;
  }

  // Erases the keys in [first, last] and returns their number.
  size_t erase_range(const Key& first, const Key& last) {
    size_t row_count = 0;
    auto iterator = rows_.lower_bound(first);
    for (; iterator != rows_.end() && !(last < iterator->first); ++row_count) {
      save_row(iterator->first);
      iterator = rows_.erase(iterator);
    }
    return row_count;
  }

 private:
  void save_row(const Key& key) {
    for (Cursor* cursor : cursors_) cursor->save_row(key);
  }

  Map rows_;
  mutable std::vector<Cursor*> cursors_;
};

}  // namespace arenafs::metadata
