#pragma once

#include <cstring>
#include <optional>

#include "shared_cache/layout.h"

namespace arenafs::shared_cache {

struct Record {
  // Returns zeros if the value has another size.
  template <typename Value>
  Value copy_value() const {
    Value copy{};
    if (value.size() == sizeof(copy)) {
      std::memcpy(&copy, value.data(), sizeof(copy));
    }
    return copy;
  }

  size_t slot_index = 0;
  int64_t retry_time_ns = 0;
  // Points into the table.
  std::string_view value;
};

uint64_t hash_key(const RecordKey& key);

// One read transaction. It takes no lock and writes nothing, so any thread of
// any process can run it beside the writer. What it finds can be arbitrary
// bytes of the table: copy them, and use the copy only if is_valid() follows.
class TableReader {
 public:
  explicit TableReader(const Table& table)
      : table_(table),
        version_(table.version.load(std::memory_order_acquire)),
        lease_expiry_ns_(
            table.lease_expiry_ns.load(std::memory_order_acquire)) {}

  std::optional<Record> find_record(const RecordKey& key) const;

  // Whether all records found were current at one instant of the transaction.
  // Read the clock for `now_ns` after the last copy.
  bool is_valid(int64_t now_ns) const {
    return is_unchanged() && now_ns < lease_expiry_ns_;
  }
  bool is_unchanged() const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return table_.version.load(std::memory_order_relaxed) == version_;
  }

 private:
  const Table& table_;
  const uint64_t version_;
  const int64_t lease_expiry_ns_;
};

}  // namespace arenafs::shared_cache
