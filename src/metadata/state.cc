#include "metadata/state.h"

#include <algorithm>
#include <vector>

namespace arenafs::metadata {
namespace {

// Sorting first is faster than random insertion and fills the nodes.
template <typename Element, typename Map, typename Convert>
absl::btree_set<Element> build_large_index(const Map& rows, Convert convert) {
  std::vector<Element> elements;
  elements.reserve(rows.size());
  for (const auto& [key, row] : rows) elements.push_back(convert(key, row));
  std::sort(elements.begin(), elements.end());
  return {elements.begin(), elements.end()};
}

void index_space(const State& state, Indexes& indexes) {
  for (const auto& [address, arena] : state.arenas.get_rows()) {
    if (arena.free_bytes > 0 && state.grants.find_row(address) == nullptr) {
      indexes.grantable_arenas.insert(
          {get_lun_id(address), arena.free_bytes, address});
    }
  }
  for (const auto& [address, grant] : state.grants.get_rows()) {
    if (grant.revocation_index == 0) {
      indexes.open_grants.emplace(grant.generation, address);
    } else {
      indexes.revoked_arena_addresses.insert(address);
    }
  }
}

void index_members(const State& state, Indexes& indexes) {
  for (const auto& [generation, member] : state.members.get_rows()) {
    indexes.member_names.emplace(member.name, generation);
    if (member.fence_index != 0 && !member.is_confirmed) {
      indexes.unconfirmed_fences.emplace(member.fence_index, generation);
    }
    if (member.is_confirmed && member.is_released) {
      indexes.retired_generations.insert(generation);
    }
  }
  for (const auto& [inode_id, lease] : state.write_leases.get_rows()) {
    indexes.leased_inodes.emplace(lease.generation, inode_id);
  }
  for (const auto& [key, lock] : state.locks.get_rows()) {
    indexes.locked_inodes.emplace(key.generation, key.inode_id);
  }
}

}  // namespace

Indexes build_indexes(const State& state) {
  Indexes indexes;
  indexes.links = build_large_index<InodeLink>(
      state.entries.get_rows(), [](const EntryKey& key, const EntryRow& entry) {
        return InodeLink{entry.inode_id, key};
      });
  indexes.extent_owners = build_large_index<ExtentOwner>(
      state.slices.get_rows(), [](const SliceKey& key, const SliceRow& slice) {
        return ExtentOwner{slice.extent_address, key};
      });
  for (const auto& [inode_id, inode] : state.inodes.get_rows()) {
    if (inode.link_count == 0) indexes.unlinked_inode_ids.insert(inode_id);
  }
  index_space(state, indexes);
  index_members(state, indexes);
  return indexes;
}

}  // namespace arenafs::metadata
