#include "client/session/metadata_cache.h"

#include "protocol/permission_key.h"

namespace arenafs {

// SpaceUsedLong() is exact but uses reflection.
uint64_t estimate_heap_size(const proto::QueryResult& result) {
  return 512 + 5 * result.ByteSizeLong();
}

SharedQueryResult MetadataCache::find(const proto::Query& query) {
  if (query.has_lookup()) {
    const std::optional<InodeId> inode_id =
        find_entry(query.lookup().parent_id(), query.lookup().name());
    if (!inode_id) return nullptr;
    return *inode_id == InodeId{}
               ? absent_entry_
               : find_part(to_integer(*inode_id), Part::kAttributes);
  }
  if (query.has_list_directory()) {
    return find_part(query.list_directory().inode_id(), Part::kListing);
  }
  if (!query.has_get_inode() || query.get_inode().has_extent_map_offset()) {
    return nullptr;
  }
  return find_part(query.get_inode().inode_id(),
                   query.get_inode().with_extended_attributes()
                       ? Part::kExtendedAttributes
                       : Part::kAttributes);
}

std::optional<InodeId> MetadataCache::find_entry(uint64_t parent_id,
                                                 const std::string& name) {
  const uint64_t* inode_id = entries_.find({parent_id, name});
  if (inode_id == nullptr) return std::nullopt;
  return InodeId{*inode_id};
}

void MetadataCache::insert(const proto::Query& query,
                           const SharedQueryResult& result) {
  const uint64_t inode_id = result->attributes().inode_id();
  if (query.has_lookup() && result->is_entry_leased()) {
    entries_.insert({query.lookup().parent_id(), query.lookup().name()},
                    inode_id, 2 * query.lookup().name().size());
  }
  if (query.has_get_inode() && result->is_entry_leased()) {
    inodes_.insert({inode_id, Part::kPermissions}, result,
                   estimate_heap_size(*result));
  }
  if (!result->is_inode_leased()) return;
  Part part = Part::kAttributes;
  if (query.has_list_directory()) {
    if (query.list_directory().after_cookie() != 0 || !result->is_last_page()) {
      return;
    }
    part = Part::kListing;
  } else if (query.get_inode().with_extended_attributes()) {
    part = Part::kExtendedAttributes;
  }
  inodes_.insert({inode_id, part}, result, estimate_heap_size(*result));
}

void MetadataCache::erase(const proto::CacheKey& key) {
  if (key.name() == kPermissionKeyName) {
    inodes_.erase({key.inode_id(), Part::kPermissions});
  }
  if (!key.name().empty()) {
    entries_.erase({key.inode_id(), key.name()});
    return;
  }
  for (const Part part :
       {Part::kAttributes, Part::kExtendedAttributes, Part::kListing}) {
    inodes_.erase({key.inode_id(), part});
  }
}

void MetadataCache::clear() {
  entries_.clear();
  inodes_.clear();
}

SharedQueryResult MetadataCache::find_part(uint64_t inode_id, Part part) {
  const SharedQueryResult* result = inodes_.find({inode_id, part});
  return result == nullptr ? nullptr : *result;
}

}  // namespace arenafs
