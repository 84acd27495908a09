#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "client/read/extent_reader.h"
#include "client/write/memory_budget.h"

namespace arenafs {

// Loads data into the caches in the background, for readers that are not
// sequential. No read waits for it, and its failures are ignored. See
// journal/cold-reads.md.
class Prefetcher {
 public:
  // Its requests in flight take at most a quarter of `memory`, or one chunk.
  Prefetcher(Runtime& runtime, Membership& membership, ExtentReader& extents,
             ChunkCache& chunks, MemoryBudget& memory)
      : runtime_(runtime),
        membership_(membership),
        extents_(extents),
        chunks_(chunks),
        memory_(memory) {}

  // Counts a short random read of `piece` that has missed the caches. Loads its
  // chunk, or its region of `file`, once the misses there have cost as much.
  // With `is_cached_externally`, loads only regions.
  void record_miss(const proto::QueryResult& file, const proto::Slice& piece,
                   bool is_cached_externally);

  // Loads all blocks of a short `extent`.
  void add_extent(const proto::Extent& extent);

 private:
  struct Request {
    proto::Extent extent;
    uint64_t start = 0;
    uint64_t size = 0;
    bool is_chunk = false;
  };

  // Returns the chunks of [start, end) of `map` that are neither cached nor
  // requested.
  std::vector<Request> list_missing_chunks(const proto::ExtentMap& map,
                                           uint64_t start, uint64_t end) const;
  void add_request(Request request);
  void start_requests();
  Task<void> run_request(Request request, MemoryBudget::Charge charge);

  Runtime& runtime_;
  Membership& membership_;
  ExtentReader& extents_;
  ChunkCache& chunks_;
  MemoryBudget& memory_;
  std::deque<Request> queue_;
  // The requests that are queued or in flight.
  absl::flat_hash_set<ChunkCache::Key> pending_keys_;
  uint64_t in_flight_size_ = 0;
};

}  // namespace arenafs
