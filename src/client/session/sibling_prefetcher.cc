#include "client/session/sibling_prefetcher.h"

#include <utility>

namespace arenafs {
namespace {

// Two misses that are further apart are unrelated.
constexpr Duration kMaxMissInterval = 1s;
constexpr size_t kMaxSiblingDirectoryCount = 32;

}  // namespace

void SiblingPrefetcher::extend_query(proto::Query& query, uint64_t inode_id,
                                     MetadataCache& cache, TimePoint now) {
  const uint64_t parent_id = cache.find_parent_id(inode_id);
  if (parent_id == 0) return;
  const Miss last =
      std::exchange(misses_[parent_id % misses_.size()],
                    {parent_id, inode_id, now + kMaxMissInterval});
  // A lower budget means that earlier results are still unused.
  if (last.parent_id != parent_id || last.inode_id == inode_id ||
      now >= last.expiry || query.prefetch_budget() < kMaxPrefetchBudget) {
    return;
  }
  for (const uint64_t sibling_id : cache.list_next_siblings(
           parent_id, inode_id, kMaxSiblingDirectoryCount)) {
    query.add_prefetched_keys()->set_inode_id(sibling_id);
  }
}

}  // namespace arenafs
