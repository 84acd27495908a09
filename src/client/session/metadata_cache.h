#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/lru_cache.h"
#include "client/session/prefetch_budget.h"
#include "protocol/metadata.pb.h"

namespace arenafs {

// Returns an upper estimate of the memory that `result` owns.
uint64_t estimate_heap_size(const proto::QueryResult& result);

using SharedQueryResult = std::shared_ptr<const proto::QueryResult>;

// Stores leased query results. The session decides when they may be used.
class MetadataCache {
 public:
  void set_capacity(uint64_t capacity) {
    entries_.set_capacity(capacity / 2);
    inodes_.set_capacity(capacity / 2);
  }

  // Returns a result that answers `query`, or null. A listing can start before
  // the requested cookie. An absent name can be derived from a listing, and is
  // then recalled only with the key of its directory.
  SharedQueryResult find(const proto::Query& query);
  // Requires a lease on the entry. Returns zero for an absent name.
  std::optional<InodeId> find_entry(uint64_t parent_id,
                                    const std::string& name);
  bool has_attributes(uint64_t inode_id) {
    return inodes_.find({inode_id, Part::kAttributes}) != nullptr;
  }
  bool has_listing(uint64_t inode_id) {
    return inodes_.find({inode_id, Part::kListing}) != nullptr;
  }
  // Returns a result in which only what kPermissionKeyName covers is current.
  SharedQueryResult find_permissions(uint64_t inode_id) {
    return find_part(inode_id, Part::kPermissions);
  }
  // Returns the directory in which a lookup has found the inode, or zero.
  uint64_t find_parent_id(uint64_t inode_id);
  // Returns up to `max_count` subdirectories of `parent_id` that have no cached
  // listing, from the one after `inode_id` in the parent's cached listing.
  std::vector<uint64_t> list_next_siblings(uint64_t parent_id,
                                           uint64_t inode_id, size_t max_count);
  // See Session::list_prefetched_files().
  std::vector<SharedQueryResult> list_neighbor_files(uint64_t inode_id);

  // Stores the leased parts of `result`.
  void insert(const proto::Query& query, const SharedQueryResult& result,
              bool is_speculative = false);
  // Returns whether it has erased speculative attributes that nobody has read.
  bool erase(const proto::CacheKey& key);
  void clear();

  // Grows with the first use of each speculative result.
  PrefetchBudget& get_prefetch_budget() { return prefetch_budget_; }

 private:
  enum class Part { kAttributes, kExtendedAttributes, kListing, kPermissions };

  struct Item {
    SharedQueryResult result;
    // The directory in which a lookup has found the inode, or zero.
    uint64_t parent_id = 0;
    // The result is speculative, and find_part() has not returned it.
    mutable bool is_unused = false;
    // For a listing: list_neighbor_files() has returned its files.
    mutable bool is_visited = false;
  };

  SharedQueryResult find_part(uint64_t inode_id, Part part);
  bool is_absent_from_listing(uint64_t parent_id, const std::string& name);

  // Maps (parent, name) to an inode, or to 0 for an absent name.
  LruCache<std::pair<uint64_t, std::string>, uint64_t> entries_{0};
  LruCache<std::pair<uint64_t, Part>, Item> inodes_{0};
  SharedQueryResult absent_entry_ = std::make_shared<proto::QueryResult>();
  PrefetchBudget prefetch_budget_;
};

}  // namespace arenafs
