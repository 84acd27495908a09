#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <iterator>
#include <mutex>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

#include "metadata/tables/page_pool.h"
#include "metadata/tables/visit_counter.h"

namespace arenafs::metadata {

// An ordered map for tables that exceed the CPU's caches: a B+ tree whose
// leaves are memory pages, under an absl::btree_map of separator keys. A search
// touches one page of rows, where absl::btree_map, which also keeps rows in its
// inner nodes, touches several (journal/state-store.md).
//
// An insertion or erasure invalidates every iterator and pointer.
template <typename Key, typename Row>
class PagedMap {
  struct Page;

 public:
  // The standard library prescribes these names.
  // NOLINTBEGIN(readability-identifier-naming)
  using key_type = Key;
  using value_type = std::pair<Key, Row>;

  class const_iterator {
   public:
    using iterator_category = std::bidirectional_iterator_tag;
    using difference_type = std::ptrdiff_t;
    using value_type = PagedMap::value_type;
    using reference = std::pair<const Key&, const Row&>;
    struct pointer {
      reference element;
      const reference* operator->() const { return &element; }
    };
    // NOLINTEND(readability-identifier-naming)

    const_iterator() = default;

    reference operator*() const {
      return {page_->keys[index_], page_->get_row(index_)};
    }
    pointer operator->() const { return {**this}; }
    const_iterator& operator++() {
      ++visited_row_count;
      return *this = {page_, index_ + 1};
    }
    const_iterator& operator--() {
      ++visited_row_count;
      if (index_ == 0) {
        page_ = page_->previous;
        index_ = page_->row_count;
      }
      --index_;
      return *this;
    }
    bool operator==(const const_iterator&) const = default;

   private:
    friend class PagedMap;

    const_iterator(Page* page, size_t index) : page_(page), index_(index) {
      if (index == page->row_count && page->next != nullptr) {
        page_ = page->next;
        index_ = 0;
      }
    }

    Page* page_ = nullptr;
    size_t index_ = 0;
  };

  // Ascending rows, in pages that are not yet part of the map. It must be
  // destroyed before the map.
  class PageList {
   public:
    explicit PageList(PagedMap& map) : map_(map) {}
    PageList(PageList&&) noexcept = default;
    ~PageList() {
      // A malformed chunk's list is destroyed while others are being filled.
      const std::scoped_lock lock(map_.batch_mutex_);
      for (Page* page : pages_) map_.allocator_.delete_object(page);
    }

    // Appends rows until read_row() returns nothing. Returns false if the keys
    // do not ascend. Several lists can be filled in parallel, while no other
    // use of the map or of its lists is in progress.
    template <typename Reader>
    bool fill_pages(Reader read_row) {
      std::vector<Page*> free_pages;
      std::optional<value_type> element;
      while ((element = read_row())) {
        if (!pages_.empty() &&
            !(pages_.back()->get_last_key() < element->first))
          break;
        if (pages_.empty() || pages_.back()->row_count == kPageCapacity) {
          if (free_pages.empty()) free_pages = map_.acquire_page_batch();
          pages_.push_back(std::construct_at(free_pages.back()));
          free_pages.pop_back();
        }
        Page& page = *pages_.back();
        page.insert_row(page.row_count, std::move(element->first),
                        std::move(element->second));
      }
      map_.release_page_batch(std::move(free_pages));
      return !element;
    }

   private:
    friend class PagedMap;

    PagedMap& map_;
    std::vector<Page*> pages_;
  };

  PagedMap() = default;
  PagedMap(const PagedMap&) = delete;
  PagedMap& operator=(const PagedMap&) = delete;
  ~PagedMap() {
    while (last_page_ != nullptr) {
      allocator_.delete_object(std::exchange(last_page_, last_page_->previous));
    }
    for (const std::vector<Page*>& batch : free_batches_) {
      for (Page* page : batch) allocator_.deallocate_object(page);
    }
  }

  size_t size() const { return row_count_; }
  bool empty() const { return row_count_ == 0; }
  const_iterator begin() const { return {first_page_, 0}; }
  const_iterator end() const { return {last_page_, last_page_->row_count}; }

  const_iterator lower_bound(const Key& key) const {
    Page* page = find_page(key);
    return {page, page->find_index(key)};
  }
  const_iterator upper_bound(const Key& key) const {
    const_iterator position = lower_bound(key);
    return position != end() && position->first == key ? ++position : position;
  }

  // Returns null if `key` is absent.
  Row* find_row(const Key& key) const {
    Page* page = find_page(key);
    const size_t index = page->find_index(key);
    return page->has_key(index, key) ? &page->get_row(index) : nullptr;
  }

  // Inserts or replaces.
  Row& put_row(Key key, Row row) {
    Page* page = find_page(key);
    size_t index = page->find_index(key);
    if (page->has_key(index, key)) return page->get_row(index) = std::move(row);
    if (page == last_page_ && index == page->row_count) {
      return append_row(std::move(key), std::move(row));
    }
    if (page->row_count == kPageCapacity) {
      free_slots(*page);
      page = find_page(key);
      index = page->find_index(key);
    }
    ++row_count_;
    return page->insert_row(index, std::move(key), std::move(row));
  }

  // Requires that `key` exceeds every key. Appended rows fill their pages.
  Row& append_row(Key key, Row row) {
    if (last_page_->row_count == kPageCapacity) {
      separators_.emplace_hint(separators_.end(), key,
                               insert_page_after(*last_page_));
    }
    ++row_count_;
    return last_page_->insert_row(last_page_->row_count, std::move(key),
                                  std::move(row));
  }

  // Moves the pages of `list` to the end, and returns their first row. Returns
  // nothing unless their keys exceed every key.
  std::optional<const_iterator> append_pages(PageList& list) {
    if (list.pages_.empty()) return end();
    Page* first = list.pages_.front();
    if (!empty() && !(last_page_->get_last_key() < first->keys[0])) {
      return std::nullopt;
    }
    for (Page* page : std::exchange(list.pages_, {})) {
      if (empty()) {
        allocator_.delete_object(std::exchange(first_page_, page));
      } else {
        page->previous = last_page_;
        last_page_->next = page;
        separators_.emplace_hint(separators_.end(), page->keys[0], page);
      }
      last_page_ = page;
      row_count_ += page->row_count;
    }
    return const_iterator(first, 0);
  }

  // Returns whether `key` was present. `key` must not refer into the map.
  bool erase_row(const Key& key) {
    Page* page = find_page(key);
    const size_t index = page->find_index(key);
    if (!page->has_key(index, key)) return false;
    page->erase_rows(index, 1);
    --row_count_;
    if (page->row_count >= kPageCapacity / 2) return true;
    if (can_merge(page->previous, page)) {
      merge_into_previous(*page, key);
    } else if (can_merge(page, page->next)) {
      merge_into_previous(*page->next, page->next->keys[0]);
    }
    return true;
  }

  size_t get_page_count() const { return separators_.size() + 1; }
  // Returns the first row of a page, or end() for get_page_count(). Takes time
  // in proportion to `page_index`.
  const_iterator find_page_start(size_t page_index) const {
    if (page_index == 0) return begin();
    if (page_index == get_page_count()) return end();
    return {std::next(separators_.begin(), page_index - 1)->second, 0};
  }

 private:
  static constexpr size_t kCacheLineSize = 64;
  static constexpr size_t kPageHeaderSize = 40;
  static constexpr size_t kPageCapacity = std::min<size_t>(
      (kTablePageSize - kPageHeaderSize) / (1 + sizeof(Key) + sizeof(Row)),
      UINT8_MAX);
  // A page with fewer free slots takes no rows from its neighbours.
  static constexpr size_t kMinFreeSlotCount = kPageCapacity / 8 + 2;
  static_assert(kPageCapacity >= 8);
  static constexpr size_t kMaxBatchPageCount = 512;

  // Only the page of an empty map is empty.
  struct Page {
    Page() { std::iota(slots.begin(), slots.end(), 0); }

    Row& get_row(size_t index) { return rows[slots[index]]; }
    const Key& get_last_key() const { return keys[row_count - 1]; }
    size_t get_free_slot_count() const { return kPageCapacity - row_count; }
    bool has_key(size_t index, const Key& key) const {
      return index < row_count && keys[index] == key;
    }

    // Returns the index of the first key that is not below `key`.
    size_t find_index(const Key& key) const {
      // The cache misses of the binary search then overlap.
      const auto* bytes = reinterpret_cast<const char*>(this);
      for (; bytes < reinterpret_cast<const char*>(&rows);
           bytes += kCacheLineSize) {
        __builtin_prefetch(bytes);
      }
      return std::lower_bound(keys.begin(), keys.begin() + row_count, key) -
             keys.begin();
    }

    // Moves the rows from `index` on up by `count` indexes.
    void open_gap(size_t index, size_t count) {
      std::move_backward(keys.begin() + index, keys.begin() + row_count,
                         keys.begin() + row_count + count);
      std::rotate(slots.begin() + index, slots.begin() + row_count,
                  slots.begin() + row_count + count);
      row_count += count;
    }

    Row& insert_row(size_t index, Key key, Row row) {
      open_gap(index, 1);
      keys[index] = std::move(key);
      return get_row(index) = std::move(row);
    }

    void erase_rows(size_t index, size_t count) {
      for (size_t offset = 0; offset < count; ++offset) {
        // Assigning an empty string would keep the row's allocation.
        [[maybe_unused]] const Row erased = std::move(get_row(index + offset));
      }
      std::move(keys.begin() + index + count, keys.begin() + row_count,
                keys.begin() + index);
      std::rotate(slots.begin() + index, slots.begin() + index + count,
                  slots.begin() + row_count);
      row_count -= count;
    }

    // Moves `count` rows from `index` on to `target_index` of `target`.
    void move_rows(size_t index, size_t count, Page& target,
                   size_t target_index) {
      target.open_gap(target_index, count);
      for (size_t offset = 0; offset < count; ++offset) {
        target.keys[target_index + offset] = std::move(keys[index + offset]);
        target.get_row(target_index + offset) =
            std::move(get_row(index + offset));
      }
      erase_rows(index, count);
    }

    Page* previous = nullptr;
    Page* next = nullptr;
    size_t row_count = 0;
    // A permutation: the row of keys[i] is rows[slots[i]]. So an insertion
    // shifts no rows.
    std::array<uint8_t, kPageCapacity> slots;
    std::array<Key, kPageCapacity> keys{};
    std::array<Row, kPageCapacity> rows{};
  };
  static_assert(sizeof(Page) <= kTablePageSize);

  // Returns unconstructed pages. They are adjacent, so that each thread that
  // fills a PageList takes its page faults in another huge page.
  std::vector<Page*> acquire_page_batch() {
    const std::scoped_lock lock(batch_mutex_);
    std::vector<Page*> pages;
    if (free_batches_.empty()) {
      pages.resize(std::min(get_page_count(), kMaxBatchPageCount));
      std::generate(pages.rbegin(), pages.rend(),
                    [this] { return allocator_.allocate_object<Page>(); });
    } else {
      pages = std::move(free_batches_.back());
      free_batches_.pop_back();
    }
    return pages;
  }

  void release_page_batch(std::vector<Page*> pages) {
    const std::scoped_lock lock(batch_mutex_);
    if (!pages.empty()) free_batches_.push_back(std::move(pages));
  }

  Page* find_page(const Key& key) const {
    ++visited_row_count;
    // New inodes, and so most mutations, have the highest keys.
    if (last_page_ == first_page_ || !(key < last_page_->keys[0]))
      return last_page_;
    const auto next = separators_.upper_bound(key);
    return next == separators_.begin() ? first_page_ : std::prev(next)->second;
  }

  // Erases the separator of the page that covers `key`.
  void erase_separator(const Key& key) {
    separators_.erase(std::prev(separators_.upper_bound(key)));
  }

  Page* insert_page_after(Page& page) {
    Page* inserted = allocator_.new_object<Page>();
    inserted->previous = &page;
    inserted->next = std::exchange(page.next, inserted);
    (inserted->next == nullptr ? last_page_ : inserted->next->previous) =
        inserted;
    return inserted;
  }

  // Moves rows of a full page to a neighbour, or else to a new page. Splits
  // alone would leave the pages 69% full.
  void free_slots(Page& page) {
    const auto has_free_slots = [](const Page* neighbour) {
      return neighbour != nullptr &&
             neighbour->get_free_slot_count() >= kMinFreeSlotCount;
    };
    if (has_free_slots(page.previous)) {
      erase_separator(page.keys[0]);
      page.move_rows(0, page.previous->get_free_slot_count() / 2,
                     *page.previous, page.previous->row_count);
      separators_.emplace(page.keys[0], &page);
      return;
    }
    if (has_free_slots(page.next)) {
      erase_separator(page.next->keys[0]);
    } else {
      insert_page_after(page);
    }
    const size_t count = page.next->get_free_slot_count() / 2;
    page.move_rows(page.row_count - count, count, *page.next, 0);
    separators_.emplace(page.next->keys[0], page.next);
  }

  static bool can_merge(const Page* left, const Page* right) {
    return left != nullptr && right != nullptr &&
           (left->row_count == 0 || right->row_count == 0 ||
            left->row_count + right->row_count + kMinFreeSlotCount <=
                kPageCapacity);
  }

  // Requires that `page` covers `key`.
  void merge_into_previous(Page& page, const Key& key) {
    erase_separator(key);
    page.move_rows(0, page.row_count, *page.previous, page.previous->row_count);
    page.previous->next = page.next;
    (page.next == nullptr ? last_page_ : page.next->previous) = page.previous;
    allocator_.delete_object(&page);
  }

  PagePool pool_;
  std::pmr::polymorphic_allocator<> allocator_{&pool_};
  // Each page but the first, by the lowest key that it covers.
  absl::btree_map<Key, Page*, std::less<Key>,
                  std::pmr::polymorphic_allocator<std::pair<const Key, Page*>>>
      separators_{allocator_};
  Page* first_page_ = allocator_.new_object<Page>();
  Page* last_page_ = first_page_;
  size_t row_count_ = 0;
  // Guards `free_batches_`, and `pool_` while lists are filled.
  std::mutex batch_mutex_;
  std::vector<std::vector<Page*>> free_batches_;
};

}  // namespace arenafs::metadata
