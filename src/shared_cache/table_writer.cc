#include "shared_cache/table_writer.h"

#include <algorithm>

#include "base/check.h"
#include "base/counter.h"
#include "shared_cache/table_reader.h"

namespace arenafs::shared_cache {

void TableWriter::insert_record(const RecordKey& key, std::string_view value,
                                int64_t retry_time_ns) {
  CHECK(value.size() <= Table::kMaxValueSize && key.name.size() <= UINT16_MAX);
  remove_record(key);
  const RecordHeader header{key.inode_id, retry_time_ns,
                            static_cast<uint32_t>(value.size()),
                            static_cast<uint16_t>(key.name.size()), key.kind};
  const size_t size = sizeof(header) + key.name.size() + value.size();
  if (!has_space(key, value)) {
    COUNT_EVENT("preload.table_filled");
    remove_all_records();
  }
  char* const record = &table_.heap[heap_offset_];
  std::memcpy(record, &header, sizeof(header));
  std::ranges::copy(value,
                    std::ranges::copy(key.name, record + sizeof(header)).out);

  const uint64_t hash = hash_key(key);
  Table::Bucket& bucket = table_.buckets[hash % Table::kBucketCount];
  auto* slot = std::ranges::find_if(
      bucket, [](const Table::Slot& candidate) { return candidate == 0; });
  if (slot == bucket.end()) {
    slot = &bucket[eviction_count_++ % bucket.size()];
    *slot = 0;
    ++table_.version;
  }
  *slot = (hash >> 32 << 32) | heap_offset_;
  heap_offset_ += size;
}

void TableWriter::remove_record(const RecordKey& key) {
  const std::optional<Record> record = TableReader(table_).find_record(key);
  if (!record) return;
  table_.buckets[hash_key(key) % Table::kBucketCount][record->slot_index] = 0;
  ++table_.version;
}

void TableWriter::remove_all_records() {
  if (heap_offset_ == kFirstOffset) return;
  for (Table::Bucket& bucket : table_.buckets) {
    for (Table::Slot& slot : bucket) slot.store(0, std::memory_order_relaxed);
  }
  ++table_.version;
  // Orders the version before the next writes to the heap.
  std::atomic_thread_fence(std::memory_order_release);
  heap_offset_ = kFirstOffset;
}

void TableWriter::retire_table() {
  set_lease_expiry(0);
  table_.is_retired = true;
}

}  // namespace arenafs::shared_cache
