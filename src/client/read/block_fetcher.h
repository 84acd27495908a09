#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "base/lru_cache.h"
#include "client/array/array_client.h"
#include "client/read/chunk_cache.h"
#include "client/read/latency_estimator.h"
#include "protocol/extent_format.h"

namespace arenafs {

// Fetches checksum blocks from the array, and verifies every byte against the
// extent's root checksum (I7). Concurrent fetches of the same blocks or the
// same checksum table share one request, except that a short fetch never waits
// for a bulk request.
class BlockFetcher {
 public:
  BlockFetcher(Runtime& runtime, Membership& membership, ArrayClient& array)
      : runtime_(runtime), membership_(membership), array_(array) {}

  void set_table_capacity(uint64_t capacity) { tables_.set_capacity(capacity); }

  // Returns the data in [start, end), which are block boundaries or the end of
  // the data. It can be a slice of a longer buffer. An error is always that of
  // `operation` or of a request for this range: if a shared request fails, each
  // waiter sends its own.
  Task<Result<Buffer>> fetch_blocks(Operation operation,
                                    const proto::Extent& extent, uint64_t start,
                                    uint64_t end);
  // Whether fetch_blocks() would wait for a request in progress.
  bool is_pending(const proto::Extent& extent, uint64_t start,
                  uint64_t end) const {
    return find_fetch(get_extent_key(extent), start, end) != nullptr;
  }

  // Call it before each check of an `operation` that waits for `extent`.
  void extend_deadline(Operation& operation,
                       const proto::Extent& extent) const {
    operation.extend_deadline(
        array_.get_queued_read_deadline(get_lun_id(extent.address())));
  }

  const LatencyEstimator& get_estimator() const { return estimator_; }

 private:
  struct Fetch;
  using FetchPointer = std::shared_ptr<Fetch>;
  using TablePointer = std::shared_ptr<const ExtentTable>;

  FetchPointer find_fetch(const ExtentKey& key, uint64_t start,
                          uint64_t end) const;
  // Returns a request in progress that `fetch` may take the table from.
  FetchPointer find_table_source(const ExtentKey& key,
                                 const Fetch& fetch) const;
  // Waits once for `fetch`, of another caller.
  Task<Result<void>> wait_for_fetch(Operation& operation,
                                    const proto::Extent& extent, Fetch& fetch);
  // Sends one request for the range of `fetch`. It includes the table unless
  // that is cached or `table_source` is set.
  Task<Result<Buffer>> request_blocks(Operation operation,
                                      const proto::Extent& extent, Fetch& fetch,
                                      FetchPointer table_source,
                                      bool bypasses_cache);
  Task<Result<Buffer>> verify_blocks(const proto::Extent& extent,
                                     TablePointer table, uint64_t start,
                                     Buffer data);

  Runtime& runtime_;
  Membership& membership_;
  ArrayClient& array_;
  LruCache<ExtentKey, TablePointer> tables_{0};
  // The requests in progress, oldest first.
  absl::flat_hash_map<ExtentKey, absl::InlinedVector<FetchPointer, 4>> fetches_;
  LatencyEstimator estimator_;
};

}  // namespace arenafs
