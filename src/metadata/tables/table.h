#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <iterator>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/check.h"
#include "metadata/tables/paged_map.h"

namespace arenafs::metadata {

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

// Estimates the memory that a key or a row holds outside its page. It must not
// change while the row is in a table.
template <typename Value>
uint64_t get_heap_size(const Value& value) {
  constexpr uint64_t kAllocationOverhead = 16;
  if constexpr (std::is_same_v<Value, std::string>) {
    return kAllocationOverhead + value.size();
  } else if constexpr (requires { value.name.get_text(); }) {
    return kAllocationOverhead + value.name.get_text().size();
  } else if constexpr (requires { value.name; }) {
    return get_heap_size(value.name);
  } else {
    return 0;
  }
}

template <typename Value>
concept HasHeapSize = std::is_same_v<Value, std::string> ||
    requires(const Value& value) {
  value.name;
};

enum class RowChange { kUpdate, kErasure };

// An ordered map with copy-on-write snapshots. An insertion or erasure
// invalidates every pointer and iterator into the table. A mutable pointer must
// not be kept across the construction of a Cursor.
template <typename KeyType, typename RowType>
class Table {
 public:
  using Key = KeyType;
  using Row = RowType;
  using Map = PagedMap<Key, Row>;
  // A row takes half of this in a page that is 2/3 full.
  static constexpr uint64_t kTripledRowSize = (sizeof(Key) + sizeof(Row)) * 3;

  // Visits the rows as they were at its construction, in key order, while the
  // table changes. The table must outlive it.
  class Cursor {
   public:
    explicit Cursor(const Table& table) : table_(table) {
      if (!table.rows_.empty()) last_key_ = table.get_last_key();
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
      auto saved = saved_rows_.begin();
      bool should_continue = true;
      while (should_continue && (live != end || saved != saved_rows_.end())) {
        if (saved == saved_rows_.end() ||
            (live != end && live->first < saved->first)) {
          visited_key_ = live->first;
          should_continue = visit(live->first, live->second);
          ++live;
          continue;
        }
        if (live != end && live->first == saved->first) ++live;
        if (saved->second) {
          visited_key_ = saved->first;
          should_continue = visit(saved->first, *saved->second);
        }
        ++saved;
      }
      saved_rows_.erase(saved_rows_.begin(), saved);
      if (should_continue) last_key_.reset();
      return should_continue;
    }

    size_t get_saved_key_count() const { return saved_rows_.size(); }

   private:
    friend class Table;

    void save_row(const Key& key) {
      if (!last_key_ || *last_key_ < key) return;
      if (visited_key_ && !(*visited_key_ < key)) return;
      const auto [saved, is_first_change] = saved_rows_.try_emplace(key);
      if (!is_first_change) return;
      if (const Row* row = table_.find_row(key)) saved->second = *row;
    }

    // Otherwise every short-lived row would leave a key, and visit_rows() would
    // skip them all in one call.
    void drop_key_if_new(const Key& key) {
      const auto saved = saved_rows_.find(key);
      if (saved != saved_rows_.end() && !saved->second)
        saved_rows_.erase(saved);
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

  // Is called before each edit_row(), put_row() and erase_row(). It may read
  // this table, and change others.
  using Observer = std::function<void(const Key&, RowChange)>;
  // Returns the previous one. Either can be null.
  Observer set_observer(Observer observer) {
    return std::exchange(observer_, std::move(observer));
  }

  const Map& get_rows() const { return rows_; }
  // An estimate that depends only on the rows.
  uint64_t get_memory_size() const {
    return rows_.size() * kTripledRowSize / 2 + heap_size_;
  }
  auto get_range(const Key& first, const Key& last) const {
    return get_key_range(rows_, first, last);
  }

  // Returns null if `key` is absent.
  const Row* find_row(const Key& key) const { return rows_.find_row(key); }

  // Requires that `key` is present.
  const Row& get_row(const Key& key) const {
    const Row* row = find_row(key);
    CHECK(row != nullptr);
    return *row;
  }
  Row& edit_row(const Key& key) {
    if (observer_) observer_(key, RowChange::kUpdate);
    return edit_unobserved_row(key);
  }
  Row& edit_unobserved_row(const Key& key) {
    save_row(key);
    Row* row = rows_.find_row(key);
    CHECK(row != nullptr);
    return *row;
  }

  // Inserts or replaces.
  Row& put_row(Key key, Row row) {
    if (observer_) observer_(key, RowChange::kUpdate);
    save_row(key);
    subtract_heap_size(key);
    add_heap_size(key, row);
    return rows_.put_row(std::move(key), std::move(row));
  }

  // See PagedMap. append_pages() requires that no Cursor is open.
  typename Map::PageList make_page_list() {
    return typename Map::PageList(rows_);
  }
  auto append_pages(typename Map::PageList& list) {
    CHECK(cursors_.empty());
    const auto first = rows_.append_pages(list);
    if (first && kHasHeapSize) {
      for (auto row = *first; row != rows_.end(); ++row) {
        add_heap_size(row->first, row->second);
      }
    }
    return first;
  }

  // Inserts without a search. Returns false unless `key` exceeds every key.
  bool append_row(Key key, Row row) {
    if (!rows_.empty() && !(get_last_key() < key)) return false;
    save_row(key);
    add_heap_size(key, row);
    rows_.append_row(std::move(key), std::move(row));
    return true;
  }

  // Returns whether `key` was present.
  bool erase_row(Key key) {
    if (observer_) observer_(key, RowChange::kErasure);
    save_row(key);
    for (Cursor* cursor : cursors_) cursor->drop_key_if_new(key);
    subtract_heap_size(key);
    return rows_.erase_row(key);
  }

  // Erases the keys in [first, last] and returns their number.
  size_t erase_range(const Key& first, const Key& last) {
    size_t row_count = 0;
    for (auto iterator = rows_.lower_bound(first);
         iterator != rows_.end() && !(last < iterator->first);
         iterator = rows_.lower_bound(first)) {
      erase_row(iterator->first);
      ++row_count;
    }
    return row_count;
  }

 private:
  static constexpr bool kHasHeapSize = HasHeapSize<Key> || HasHeapSize<Row>;

  void add_heap_size(const Key& key, const Row& row) {
    heap_size_ += get_heap_size(key) + get_heap_size(row);
  }
  void subtract_heap_size(const Key& key) {
    if (const Row* row = kHasHeapSize ? find_row(key) : nullptr) {
      heap_size_ -= get_heap_size(key) + get_heap_size(*row);
    }
  }

  const Key& get_last_key() const { return std::prev(rows_.end())->first; }

  void save_row(const Key& key) {
    for (Cursor* cursor : cursors_) cursor->save_row(key);
  }

  Map rows_;
  uint64_t heap_size_ = 0;
  Observer observer_;
  mutable std::vector<Cursor*> cursors_;
};

}  // namespace arenafs::metadata
