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
  // Its requests in flight are charged to `memory`.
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

  // Loads the blocks of a short `slice`. Returns false if they are cached or
  // requested, or if the queue is full.
  bool add_slice(const proto::Slice& slice);
  // Call it when a bulk read has ended, which can leave the link idle.
  void start_requests();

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
  bool add_request(Request request);
  void start_request(Request request);
  Task<void> run_request(Request request, MemoryBudget::Charge charge);

  Runtime& runtime_;
  Membership& membership_;
  ExtentReader& extents_;
  ChunkCache& chunks_;
  MemoryBudget& memory_;
  std::deque<Request> queue_;
  // The chunks of regions, newest first. They wait until no other bulk read is
  // in flight, because on a saturated link they cost more than they save.
  std::deque<Request> idle_queue_;
  // The requests that are in `queue_` or in flight.
  absl::flat_hash_set<ChunkCache::Key> pending_keys_;
  uint64_t in_flight_short_count_ = 0;
  uint64_t in_flight_chunk_count_ = 0;
};

}  // namespace arenafs
