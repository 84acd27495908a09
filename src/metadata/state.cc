#include "metadata/state.h"

#include "metadata/quota_links.h"

namespace arenafs::metadata {

void index_row(const State& /*state*/, Indexes& indexes, InodeId inode_id,
               const InodeRow& inode) {
  if (inode.link_count == 0) indexes.unlinked_inode_ids.insert(inode_id);
}

void index_row(const State& state, Indexes& indexes, InodeId inode_id,
               const QuotaRow& /*quota*/) {
  index_quota_links(state, indexes, inode_id);
}

void index_row(const State& /*state*/, Indexes& indexes, uint64_t address,
               const GrantRow& grant) {
  if (grant.revocation_index == 0) {
    indexes.open_grants.emplace(grant.generation, address);
  } else {
    indexes.revoked_arena_addresses.insert(address);
  }
}

void index_grantable_arena(const State& state, Indexes& indexes,
                           uint64_t address) {
  const ArenaRow& arena = state.arenas.get_row(address);
  if (arena.free_bytes > 0 && arena.undrained_incarnation == 0 &&
      state.grants.find_row(address) == nullptr) {
    indexes.grantable_arenas.insert(
        {get_lun_id(address), arena.free_bytes, address});
  }
}

void index_row(const State& state, Indexes& indexes, uint64_t address,
               const ArenaRow& arena) {
  index_grantable_arena(state, indexes, address);
  if (arena.undrained_incarnation != 0)
    indexes.quarantined_arena_addresses.insert(address);
}

void index_row(const State& /*state*/, Indexes& indexes, Generation generation,
               const MemberRow& member) {
  indexes.member_names.emplace(member.name, generation);
  if (member.fence_index != 0 && !member.is_confirmed) {
    indexes.unconfirmed_fences.emplace(member.fence_index, generation);
  }
  if (member.is_confirmed && member.is_released) {
    indexes.retired_generations.insert(generation);
  }
}

void index_row(const State& /*state*/, Indexes& indexes, InodeId inode_id,
               const WriteLeaseRow& lease) {
  indexes.leased_inodes.emplace(lease.generation, inode_id);
}

void index_row(const State& /*state*/, Indexes& indexes, const LockKey& key,
               const LockRow& /*lock*/) {
  indexes.locked_inodes.emplace(key.generation, key.inode_id);
}

Indexes build_indexes(const State& state) {
  Indexes indexes;
  for_each_table(state, [&](const auto& table) {
    for (const auto& [key, row] : table.get_rows()) {
      index_row(state, indexes, key, row);
    }
  });
  return indexes;
}

}  // namespace arenafs::metadata
