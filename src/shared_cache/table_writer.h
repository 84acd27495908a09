#pragma once

#include "shared_cache/layout.h"

namespace arenafs::shared_cache {

// The only writer of a table, which must start as zeros. It never waits for a
// reader. Not thread-safe.
class TableWriter {
 public:
  explicit TableWriter(Table& table) : table_(table) {}

  // Replaces the record of `key`. Can evict any other record. Requires
  // value.size() <= Table::kMaxValueSize. See RecordHeader for `retry_time_ns`.
  void insert_record(const RecordKey& key, std::string_view value,
                     int64_t retry_time_ns = 0);
  // Whether that record fits without emptying the table.
  bool has_space(const RecordKey& key, std::string_view value) const {
    return heap_offset_ + sizeof(RecordHeader) + key.name.size() +
               value.size() <=
           heap_size_;
  }
  // The part of the heap that is used. It must hold the largest record.
  size_t get_heap_size() const { return heap_size_; }
  void set_heap_size(size_t size) { heap_size_ = size; }

  // No transaction that ends after one of these returns uses a removed record.
  void remove_record(const RecordKey& key);
  void remove_all_records();

  // Remove the records that were recalled before a renewal first.
  void set_lease_expiry(int64_t expiry_ns) {
    table_.lease_expiry_ns.store(expiry_ns);
    if (expiry_ns < lease_expiry_ns_) ++table_.version;
    lease_expiry_ns_ = expiry_ns;
  }
  // Makes the readers attach again. No call may follow.
  void retire_table();

 private:
  // An offset of zero could make a used slot zero.
  static constexpr size_t kFirstOffset = 8;

  Table& table_;
  size_t heap_size_ = Table::kHeapSize;
  size_t heap_offset_ = kFirstOffset;
  size_t eviction_count_ = 0;
  int64_t lease_expiry_ns_ = 0;
};

}  // namespace arenafs::shared_cache
