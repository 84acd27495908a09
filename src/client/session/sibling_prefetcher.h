#pragma once

#include <array>

#include "base/units.h"
#include "client/session/metadata_cache.h"

namespace arenafs {

// Recognizes a program that enters one subdirectory of a directory after
// another, as along a search path, and adds the next ones to its queries.
class SiblingPrefetcher {
 public:
  // `query` reads the directory `inode_id`, whose listing `cache` lacks.
  void extend_query(proto::Query& query, uint64_t inode_id,
                    MetadataCache& cache, TimePoint now);

 private:
  struct Miss {
    uint64_t parent_id = 0;
    uint64_t inode_id = 0;
    TimePoint expiry;
  };

  // The last one below each parent. Direct-mapped.
  std::array<Miss, 64> misses_;
};

}  // namespace arenafs
