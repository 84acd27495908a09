#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/identifiers.h"
#include "base/lru_cache.h"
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
  // the requested cookie.
  SharedQueryResult find(const proto::Query& query);
  // Returns zero for a name that is cached as absent.
  std::optional<InodeId> find_entry(uint64_t parent_id,
                                    const std::string& name);
  bool has_attributes(uint64_t inode_id) {
    return find_part(inode_id, Part::kAttributes) != nullptr;
  }
  // Returns a result in which only what kPermissionKeyName covers is current.
  SharedQueryResult find_permissions(uint64_t inode_id) {
    return find_part(inode_id, Part::kPermissions);
  }
  // Stores the leased parts of `result`.
  void insert(const proto::Query& query, const SharedQueryResult& result);
  void erase(const proto::CacheKey& key);
  void clear();

 private:
  enum class Part { kAttributes, kExtendedAttributes, kListing, kPermissions };

  SharedQueryResult find_part(uint64_t inode_id, Part part);

  // Maps (parent, name) to an inode, or to 0 for an absent name.
  LruCache<std::pair<uint64_t, std::string>, uint64_t> entries_{0};
  LruCache<std::pair<uint64_t, Part>, SharedQueryResult> inodes_{0};
  SharedQueryResult absent_entry_ = std::make_shared<proto::QueryResult>();
};

}  // namespace arenafs
