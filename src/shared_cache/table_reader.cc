#include "shared_cache/table_reader.h"

namespace arenafs::shared_cache {

// FNV-1a with a final mix. The library cannot link a hash library, and a
// collision only evicts a record of the same domain.
uint64_t hash_key(const RecordKey& key) {
  constexpr uint64_t kPrime = 0x100000001b3;
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = key.inode_id * kMultiplier + static_cast<uint64_t>(key.kind);
  for (const char character : key.name) {
    hash = (hash ^ static_cast<uint8_t>(character)) * kPrime;
  }
  hash = (hash ^ (hash >> 32)) * kMultiplier;
  return hash ^ (hash >> 29);
}

std::optional<Record> TableReader::find_record(const RecordKey& key) const {
  const uint64_t hash = hash_key(key);
  const Table::Bucket& bucket = table_.buckets[hash % Table::kBucketCount];
  for (size_t index = 0; index < bucket.size(); ++index) {
    const uint64_t slot = bucket[index].load(std::memory_order_acquire);
    if (slot == 0 || slot >> 32 != hash >> 32) continue;
    const uint64_t offset = slot & UINT32_MAX;
    RecordHeader header;
    if (offset + sizeof(header) > Table::kHeapSize) continue;
    std::memcpy(&header, &table_.heap[offset], sizeof(header));
    // The compiler must not load a size again after its check.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    const uint64_t name_offset = offset + sizeof(header);
    if (name_offset + header.name_size + header.value_size > Table::kHeapSize) {
      continue;
    }
    const char* const name = table_.heap.data() + name_offset;
    if (key ==
        RecordKey{header.kind, header.inode_id, {name, header.name_size}}) {
      return Record{index,
                    header.retry_time_ns,
                    {name + header.name_size, header.value_size}};
    }
  }
  return std::nullopt;
}

}  // namespace arenafs::shared_cache
