#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "client/session/metadata_cache.h"

namespace arenafs {

// Recognizes a program that looks up the names that it has listed, as ls -l and
// du do, and adds the next names to its queries. This also covers directories
// that are too large or too new for speculative results.
class ListingPrefetcher {
 public:
  explicit ListingPrefetcher(uint64_t capacity)
      : capacity_(capacity), listings_(capacity) {}

  void record_page(const proto::Query::ListDirectory& request,
                   const proto::QueryResult& page, TimePoint now);
  // Adds prefetched keys to the lookup `query`, which `cache` cannot answer.
  void extend_query(proto::Query& query, MetadataCache& cache, TimePoint now);
  // Whether a program has just listed the directory.
  bool is_listed(uint64_t inode_id, TimePoint now);

 private:
  struct Listing {
    std::vector<std::string> names;
    // The indexes of the names that have not been requested.
    absl::flat_hash_map<std::string, size_t> remaining_indexes;
    uint64_t heap_size = 0;
    // Grows with each miss.
    int window_size = 0;
    TimePoint expiry;
  };

  const uint64_t capacity_;
  LruCache<uint64_t, std::shared_ptr<Listing>> listings_;
};

}  // namespace arenafs
