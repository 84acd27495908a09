#include "metadata/directory_snapshots/saved_rows.h"

#include <sys/stat.h>

#include "metadata/directories.h"
#include "metadata/directory_snapshots/catalog.h"
#include "metadata/directory_snapshots/view.h"
#include "metadata/extent_map.h"
#include "protocol/extent_format.h"

namespace arenafs::metadata {
namespace {

constexpr InodeId kMaxInodeId{kMaxUint64};

ChangeKey make_change_key(ChangeKind kind, const SavedKey& key) {
  return {key.snapshot_id, kind, key.inode_id, key.position};
}

// Adds `sign` times the extent's footprint to Indexes::snapshot_bytes.
void add_snapshot_bytes(State& state, uint64_t address, int sign) {
  state.indexes.snapshot_bytes +=
      sign * get_footprint(state.extents.get_row(address).data_length);
}

// insert_version() also maintains the tables that depend on the saved row. A
// slice requires that its extent has another reference.

void insert_version(State& state, const SavedKey& key, const EntryRow& row) {
  state.saved_entries.put_row(key, row);
  state.snapshot_changes.put_row(make_change_key(ChangeKind::kEntry, key), {});
}

void insert_version(State& state, const SavedKey& key, const SliceRow& row) {
  state.saved_slices.put_row(key, row);
  state.snapshot_changes.put_row(make_change_key(ChangeKind::kSlice, key), {});
  if (is_absent(row)) return;
  index_row(state, state.indexes, key, row);
  state.saved_extent_owners.put_row({row.extent_address, key}, {});
  ++state.extents.edit_row(row.extent_address).reference_count;
  state.directory_snapshots.edit_row(key.snapshot_id).replaced_bytes +=
      row.length;
}

void insert_version(State& state, const SavedKey& key, const SavedInodeRow& row,
                    std::string details) {
  state.saved_inodes.put_row(key, row);
  if (!details.empty())
    state.saved_inode_details.put_row(key, std::move(details));
  state.snapshot_changes.put_row(make_change_key(ChangeKind::kInode, key), {});
}

void put_former_root(State& state, FormerRootKey key, SnapshotId snapshot_id) {
  if (const SnapshotId* old_id = state.former_roots.find_row(key)) {
    state.snapshot_changes.erase_row(
        {*old_id, ChangeKind::kFormerRoot, key.inode_id});
  }
  if (snapshot_id == SnapshotId{}) {
    state.former_roots.erase_row(key);
  } else {
    state.former_roots.put_row(key, snapshot_id);
    state.snapshot_changes.put_row(
        {snapshot_id, ChangeKind::kFormerRoot, key.inode_id}, {});
  }
}

// The observers of the live tables.

// An inode is saved with its links, extended attributes, symbolic link target
// and pending hole, before the first change to any of them.
void save_inode(State& state, InodeId inode_id) {
  for (const auto& [root_id, snapshot_id] :
       list_covering_snapshots(state, inode_id)) {
    const SavedKey key{root_id, inode_id, 0, snapshot_id};
    const InodeRow* inode = state.inodes.find_row(inode_id);
    if (inode == nullptr || find_version(state.saved_inodes, key) != nullptr)
      continue;
    insert_version(
        state, key,
        {*inode, find_first_link(state, inode_id).value_or(EntryKey{})},
        get_live_details(state, inode_id).SerializeAsString());
  }
}

template <typename Key, typename Row>
void save_positioned_row(State& state, const Table<Key, Row>& live,
                         Table<SavedKey, Row>& saved, ChangeKind kind,
                         const Key& live_key, RowChange change,
                         const CoveringSnapshots& snapshots) {
  const auto& [inode_id, position] = live_key;
  for (const auto& [root_id, snapshot_id] : snapshots) {
    const SavedKey key{root_id, inode_id, position, snapshot_id};
    const Row* version = find_version(saved, key);
    if (version == nullptr) {
      const Row* row = live.find_row(live_key);
      insert_version(state, key, row == nullptr ? Row() : *row);
      version = saved.find_row(key);
    }
    // A key that is absent again needs no version, so a temporary file leaves
    // none.
    if (change == RowChange::kErasure && is_absent(*version) &&
        find_version(saved, {root_id, inode_id, position,
                             SnapshotId{to_integer(snapshot_id) + 1}}) ==
            nullptr) {
      saved.erase_row(key);
      state.snapshot_changes.erase_row(make_change_key(kind, key));
    }
  }
}

// The snapshots of the file whose slices the current command changes. Listing
// them walks every link and ancestor, which is too slow for each slice. No
// command changes a link or a snapshot between two slices of one file.
class FileSnapshotCache {
 public:
  const CoveringSnapshots& list_snapshots(const State& state,
                                          InodeId inode_id) {
    const std::pair key(state.globals.applied_index, inode_id);
    if (std::exchange(key_, key) != key)
      snapshots_ = list_covering_snapshots(state, inode_id);
    return snapshots_;
  }

 private:
  std::pair<uint64_t, InodeId> key_;
  CoveringSnapshots snapshots_;
};

// The inode stays in the snapshots that enclose the link. So do the contents of
// a directory, which can be older than it.
void record_former_roots(State& state, const InodeLink& link) {
  if (state.indexes.root_snapshots.empty()) return;
  const InodeRow* inode = state.inodes.find_row(link.inode_id);
  const bool is_directory = inode != nullptr && S_ISDIR(inode->mode);
  if (!is_directory && is_after_all_snapshots(state, link.inode_id)) return;
  for (const auto& [root_id, snapshot_id] :
       list_enclosing_snapshots(state, link.entry.parent_id)) {
    const SnapshotId* old_id =
        state.former_roots.find_row({link.inode_id, root_id});
    if ((old_id == nullptr || *old_id < snapshot_id) &&
        (is_directory ||
         link.inode_id <=
             state.directory_snapshots.get_row(snapshot_id).last_inode_id)) {
      put_former_root(state, {link.inode_id, root_id}, snapshot_id);
    }
  }
}

void erase_former_roots(State& state, InodeId inode_id) {
  while (true) {
    const auto rows = state.former_roots.get_range({inode_id, InodeId{}},
                                                   {inode_id, kMaxInodeId});
    if (rows.empty()) return;
    put_former_root(state, rows.begin()->first, SnapshotId{});
  }
}

// Counts an extent that loses its last live slice, or gets one again.
void observe_extent_owner(State& state, const ExtentOwner& owner,
                          RowChange change) {
  const uint64_t address = owner.extent_address;
  if (get_saved_extent_owners(state, address).empty()) return;
  const auto owners = get_extent_owners(state, address);
  if (change == RowChange::kUpdate) {
    if (owners.empty()) add_snapshot_bytes(state, address, -1);
  } else if (!owners.empty() && std::next(owners.begin()) == owners.end()) {
    add_snapshot_bytes(state, address, 1);
  }
}

// Pruning. `key` has a deleted snapshot, and `heir_key` the root's previous
// one.

template <typename Row>
bool is_needed_by_heir(const State& state, const Table<SavedKey, Row>& saved,
                       const SavedKey& key, const SavedKey& heir_key) {
  return heir_key.snapshot_id != SnapshotId{} &&
         key.inode_id <= state.directory_snapshots.get_row(heir_key.snapshot_id)
                             .last_inode_id &&
         saved.get_rows().lower_bound(heir_key)->first == key;
}

void prune_inode(State& state, const SavedKey& key, const SavedKey& heir_key) {
  if (is_needed_by_heir(state, state.saved_inodes, key, heir_key)) {
    const std::string* details = state.saved_inode_details.find_row(key);
    insert_version(state, heir_key,
                   SavedInodeRow(state.saved_inodes.get_row(key)),
                   details == nullptr ? "" : *details);
  }
  state.saved_inodes.erase_row(key);
  state.saved_inode_details.erase_row(key);
}

// Returns the erased row.
template <typename Row>
Row prune_positioned_row(State& state, Table<SavedKey, Row>& saved,
                         const SavedKey& key, const SavedKey& heir_key) {
  Row row = saved.get_row(key);
  if (is_needed_by_heir(state, saved, key, heir_key))
    insert_version(state, heir_key, row);
  saved.erase_row(key);
  return row;
}

void prune_slice(Context& context, const SavedKey& key,
                 const SavedKey& heir_key) {
  State& state = context.state;
  const SliceRow row =
      prune_positioned_row(state, state.saved_slices, key, heir_key);
  if (is_absent(row)) return;
  const uint64_t address = row.extent_address;
  state.indexes.saved_slice_starts.erase(make_slice_start(key));
  state.saved_extent_owners.erase_row({address, key});
  state.directory_snapshots.edit_row(key.snapshot_id).replaced_bytes -=
      row.length;
  if (get_saved_extent_owners(state, address).empty() &&
      get_extent_owners(state, address).empty()) {
    add_snapshot_bytes(state, address, -1);
  }
  release_extent(context, address);
}

void prune_row(Context& context, InodeId root_id, ChangeKey change) {
  State& state = context.state;
  const SavedKey key{root_id, change.inode_id, change.position,
                     change.snapshot_id};
  SavedKey heir_key = key;
  heir_key.snapshot_id =
      find_newest_snapshot(state, root_id, change.snapshot_id);
  switch (change.kind) {
    case ChangeKind::kInode:
      prune_inode(state, key, heir_key);
      break;
    case ChangeKind::kEntry:
      prune_positioned_row(state, state.saved_entries, key, heir_key);
      break;
    case ChangeKind::kSlice:
      prune_slice(context, key, heir_key);
      break;
    case ChangeKind::kFormerRoot:
      put_former_root(state, {change.inode_id, root_id}, heir_key.snapshot_id);
      break;
  }
  state.snapshot_changes.erase_row(change);
}

}  // namespace

void observe_live_tables(State& state) {
  state.inodes.set_observer([&state](InodeId inode_id, RowChange change) {
    save_inode(state, inode_id);
    if (change == RowChange::kErasure) erase_former_roots(state, inode_id);
  });
  state.links.set_observer([&state](const InodeLink& link, RowChange change) {
    save_inode(state, link.inode_id);
    if (change == RowChange::kErasure) record_former_roots(state, link);
  });
  const auto save_owner = [&state](const auto& key, RowChange) {
    save_inode(state, key.inode_id);
  };
  state.extended_attributes.set_observer(save_owner);
  state.pending_holes.set_observer(save_owner);
  state.symlink_targets.set_observer(
      [&state](InodeId inode_id, RowChange) { save_inode(state, inode_id); });
  state.entries.set_observer([&state](const EntryKey& key, RowChange change) {
    save_positioned_row(state, state.entries, state.saved_entries,
                        ChangeKind::kEntry, key, change,
                        list_covering_snapshots(state, key.parent_id));
  });
  state.slices.set_observer([&state, cache = FileSnapshotCache()](
                                const SliceKey& key, RowChange change) mutable {
    save_positioned_row(state, state.slices, state.saved_slices,
                        ChangeKind::kSlice, key, change,
                        cache.list_snapshots(state, key.inode_id));
  });
  state.extent_owners.set_observer(
      [&state](const ExtentOwner& owner, RowChange change) {
        observe_extent_owner(state, owner, change);
      });
}

void prune_saved_rows(Context& context, size_t max_row_count) {
  State& state = context.state;
  auto& deleted_ids = state.indexes.deleted_snapshot_ids;
  for (size_t row_count = 0; row_count < max_row_count && !deleted_ids.empty();
       ++row_count) {
    const SnapshotId snapshot_id = *deleted_ids.begin();
    const auto& changes = state.snapshot_changes.get_rows();
    const auto change = changes.lower_bound({snapshot_id});
    if (change != changes.end() && change->first.snapshot_id == snapshot_id) {
      prune_row(context, state.directory_snapshots.get_row(snapshot_id).root_id,
                change->first);
    } else {
      state.directory_snapshots.erase_row(snapshot_id);
      deleted_ids.erase(snapshot_id);
    }
  }
}

IteratorRange<Table<SavedExtentOwner, EmptyRow>::Map::const_iterator>
get_saved_extent_owners(const State& state, uint64_t extent_address) {
  return state.saved_extent_owners.get_range({extent_address, {}},
                                             {extent_address, {kMaxInodeId}});
}

}  // namespace arenafs::metadata
