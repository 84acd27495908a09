#include "client/session/metadata_cache.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/counter.h"
#include "protocol/directory_snapshot.h"
#include "protocol/permission_key.h"

namespace arenafs {
namespace {

// Bounds the entries that one list_neighbor_files() examines.
constexpr int kMaxNeighborCount = 256;

// The leader refuses an invalid name, and resolves that of the snapshot list.
bool can_be_listed(const std::string& name) {
  return !name.empty() && name != "." && name != ".." &&
         name != kSnapshotListName && name.size() <= kMaxNameLength &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string::npos;
}

}  // namespace

// SpaceUsedLong() is exact but uses reflection.
uint64_t estimate_heap_size(const proto::QueryResult& result) {
  return 512 + 5 * result.ByteSizeLong();
}

SharedQueryResult MetadataCache::find(const proto::Query& query) {
  if (query.has_lookup()) {
    const std::optional<InodeId> inode_id =
        find_entry(query.lookup().parent_id(), query.lookup().name());
    if (!inode_id) {
      return is_absent_from_listing(query.lookup().parent_id(),
                                    query.lookup().name())
                 ? absent_entry_
                 : nullptr;
    }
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

uint64_t MetadataCache::find_parent_id(uint64_t inode_id) {
  const Item* item = inodes_.find({inode_id, Part::kAttributes});
  return item == nullptr ? 0 : item->parent_id;
}

std::vector<uint64_t> MetadataCache::list_next_siblings(uint64_t parent_id,
                                                        uint64_t inode_id,
                                                        size_t max_count) {
  const Item* listing = inodes_.find({parent_id, Part::kListing});
  if (listing == nullptr) return {};
  const auto& entries = listing->result->entries();
  const auto start_index = static_cast<int>(
      std::ranges::find(entries, inode_id, &proto::DirectoryEntry::inode_id) -
      entries.begin());
  std::vector<uint64_t> sibling_ids;
  for (int step = 1; step < entries.size() && sibling_ids.size() < max_count;
       ++step) {
    const auto& entry = entries[(start_index + step) % entries.size()];
    if (S_ISDIR(entry.mode()) && !has_listing(entry.inode_id())) {
      sibling_ids.push_back(entry.inode_id());
    }
  }
  return sibling_ids;
}

std::vector<SharedQueryResult> MetadataCache::list_neighbor_files(
    uint64_t inode_id) {
  const Item* file = inodes_.find({inode_id, Part::kAttributes});
  if (file == nullptr) return {};
  std::vector<SharedQueryResult> files;
  std::vector<uint64_t> directory_ids = {file->parent_id};
  int entry_count = 0;
  for (size_t index = 0; index < directory_ids.size(); ++index) {
    const Item* listing = inodes_.find({directory_ids[index], Part::kListing});
    if (listing == nullptr || listing->is_visited) continue;
    entry_count += listing->result->entries_size();
    if (entry_count > kMaxNeighborCount) break;
    listing->is_visited = true;
    for (const proto::DirectoryEntry& entry : listing->result->entries()) {
      if (S_ISDIR(entry.mode())) directory_ids.push_back(entry.inode_id());
      if (!S_ISREG(entry.mode()) || entry.inode_id() == inode_id) continue;
      // Not a use: the caller only reads the immutable extents.
      if (const Item* item =
              inodes_.find({entry.inode_id(), Part::kAttributes})) {
        files.push_back(item->result);
      }
    }
  }
  return files;
}

void MetadataCache::insert(const proto::Query& query,
                           const SharedQueryResult& result,
                           bool is_speculative) {
  const uint64_t inode_id = result->attributes().inode_id();
  if (query.has_lookup() && result->is_entry_leased()) {
    entries_.insert({query.lookup().parent_id(), query.lookup().name()},
                    inode_id, 2 * query.lookup().name().size());
  }
  if (query.has_get_inode() && result->is_entry_leased()) {
    inodes_.insert({inode_id, Part::kPermissions}, {result},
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
  inodes_.insert({inode_id, part},
                 {.result = result,
                  .parent_id = query.lookup().parent_id(),
                  .is_unused = is_speculative},
                 estimate_heap_size(*result));
}

bool MetadataCache::erase(const proto::CacheKey& key) {
  if (key.name() == kPermissionKeyName) {
    inodes_.erase({key.inode_id(), Part::kPermissions});
  }
  if (!key.name().empty()) {
    entries_.erase({key.inode_id(), key.name()});
    return false;
  }
  const Item* item = inodes_.find({key.inode_id(), Part::kAttributes});
  const bool is_unused = item != nullptr && item->is_unused;
  for (const Part part :
       {Part::kAttributes, Part::kExtendedAttributes, Part::kListing}) {
    inodes_.erase({key.inode_id(), part});
  }
  return is_unused;
}

void MetadataCache::clear() {
  entries_.clear();
  inodes_.clear();
}

SharedQueryResult MetadataCache::find_part(uint64_t inode_id, Part part) {
  const Item* item = inodes_.find({inode_id, part});
  if (item == nullptr) return nullptr;
  if (std::exchange(item->is_unused, false)) {
    COUNT_EVENT("client.speculative_result_used");
    prefetch_budget_.record_first_use();
  }
  return item->result;
}

bool MetadataCache::is_absent_from_listing(uint64_t parent_id,
                                           const std::string& name) {
  const Item* listing = inodes_.find({parent_id, Part::kListing});
  return listing != nullptr && can_be_listed(name) &&
         std::ranges::none_of(listing->result->entries(),
                              [&](const proto::DirectoryEntry& entry) {
                                return entry.name() == name;
                              }) &&
         find_part(parent_id, Part::kListing) != nullptr;
}

}  // namespace arenafs
