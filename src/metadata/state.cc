#include "metadata/state.h"

#include "metadata/backup_arenas.h"
#include "metadata/directory_depth.h"
#include "metadata/directory_snapshots/saved_rows.h"
#include "metadata/extent_map.h"
#include "metadata/quota_links.h"
#include "protocol/extent_format.h"

namespace arenafs::metadata {

State::State() { observe_live_tables(*this); }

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
      arena.move_index == 0 && state.grants.find_row(address) == nullptr) {
    indexes.grantable_arenas.insert(
        {get_lun_id(address), arena.free_bytes, address});
  }
}

void index_row(const State& state, Indexes& indexes, uint64_t address,
               const ArenaRow& arena) {
  index_grantable_arena(state, indexes, address);
  if (arena.undrained_incarnation != 0)
    indexes.quarantined_arena_addresses.insert(address);
  if (arena.move_index == 0) return;
  indexes.backup_arenas.emplace(arena.move_index, address);
  add_backup_arena_bytes(indexes, get_lun_id(address), arena.free_bytes);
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

void index_row(const State& /*state*/, Indexes& indexes, SnapshotId snapshot_id,
               const DirectorySnapshotRow& snapshot) {
  if (snapshot.is_deleted) {
    indexes.deleted_snapshot_ids.insert(snapshot_id);
  } else {
    indexes.root_snapshots.emplace(snapshot.root_id, snapshot_id);
  }
}

void index_row(const State& /*state*/, Indexes& indexes, const SavedKey& key,
               const SliceRow& row) {
  if (!is_absent(row)) indexes.saved_slice_starts.insert(make_slice_start(key));
}

void index_row(const State& state, Indexes& indexes,
               const SavedExtentOwner& owner, const EmptyRow& /*row*/) {
  const uint64_t address = owner.extent_address;
  const ExtentRow* extent = state.extents.find_row(address);
  if (extent != nullptr && get_extent_owners(state, address).empty() &&
      state.saved_extent_owners.get_rows().lower_bound({address})->first ==
          owner) {
    indexes.snapshot_bytes += get_footprint(extent->data_length);
  }
}

void index_row(const State& /*state*/, Indexes& indexes, TrashId id,
               const TrashRow& row) {
  indexes.trash_inodes.emplace(row.inode_id, id);
  indexes.trash_names.emplace(row.parent_id, hash_trash_name(row.name), id);
  if (row.restored_inode_id != InodeId{})
    indexes.restored_directories.emplace(row.restored_inode_id, id);
  indexes.trash_children.emplace(row.parent_id, row.expiry_seconds, id);
  indexes.trash_expiries.emplace(row.expiry_seconds, id);
}

void index_row(const State& /*state*/, Indexes& indexes, InodeId inode_id,
               const RetainedRow& row) {
  indexes.unlinked_inode_ids.erase(inode_id);
  indexes.trash_bytes += row.exclusive_bytes;
}

Indexes build_indexes(const State& state) {
  Indexes indexes;
  for_each_table(state, [&](const auto& table) {
    for (const auto& [key, row] : table.get_rows()) {
      index_row(state, indexes, key, row);
    }
  });
  index_heights(state, indexes);
  return indexes;
}

}  // namespace arenafs::metadata
