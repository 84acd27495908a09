#include "metadata/extent_users.h"

#include <algorithm>
#include <optional>

#include "metadata/directories.h"
#include "metadata/directory_snapshots/saved_rows.h"
#include "metadata/directory_snapshots/view.h"
#include "metadata/trash/entries.h"

namespace arenafs::metadata {
namespace {

// A snapshot reads the live slices of a deleted file until they are erased.
std::optional<std::string> find_snapshot_path(const State& state,
                                              const SavedKey& slice) {
  if (slice.snapshot_id != SnapshotId{})
    return find_saved_slice_path(state, slice);
  for (const CoveringSnapshot& snapshot :
       list_covering_snapshots(state, slice.inode_id)) {
    if (!is_slice_unchanged(state, snapshot, {slice.inode_id, slice.position}))
      continue;
    const SavedKey key{snapshot.root_id, slice.inode_id, slice.position,
                       snapshot.snapshot_id};
    if (auto path = find_saved_slice_path(state, key)) return path;
  }
  return std::nullopt;
}

// False once the erasure of the inode's slices has begun.
bool is_file_usable(const State& state, InodeId inode_id) {
  // A scrubber also examines a state that violates the invariants.
  const InodeRow* inode = state.inodes.find_row(inode_id);
  if (inode == nullptr || !inode->is_reclaiming) return true;
  const std::optional<TrashId> id = find_trash_entry(state, inode_id);
  return id && !state.trash_entries.get_row(*id).is_purging;
}

}  // namespace

bool is_slice_needed(const State& state, const SavedKey& slice) {
  return (slice.snapshot_id == SnapshotId{} &&
          is_file_usable(state, slice.inode_id)) ||
         find_snapshot_path(state, slice).has_value();
}

bool visit_extent_slices(const State& state, uint64_t address,
                         const SavedKey& first_slice, SliceVisitor visit) {
  constexpr InodeId kMaxInodeId{kMaxUint64};
  if (first_slice.snapshot_id == SnapshotId{}) {
    for (const auto& [owner, empty] : state.extent_owners.get_range(
             {address, {first_slice.inode_id, first_slice.position}},
             {address, {kMaxInodeId, kMaxUint64}})) {
      const SavedKey key = make_live_key(owner.slice);
      if (is_slice_needed(state, key) &&
          !visit(key, state.slices.get_row(owner.slice))) {
        return false;
      }
    }
  }
  const SavedExtentOwner first_owner{address, first_slice};
  const SavedExtentOwner last_owner{address, {kMaxInodeId}};
  if (last_owner < first_owner) return true;
  const auto owners =
      state.saved_extent_owners.get_range(first_owner, last_owner);
  return std::all_of(owners.begin(), owners.end(), [&](const auto& row) {
    const SavedKey& key = row.first.slice;
    return !is_slice_needed(state, key) ||
           visit(key, state.saved_slices.get_row(key));
  });
}

std::string describe_slice_path(const State& state, const SavedKey& slice) {
  if (slice.snapshot_id == SnapshotId{}) {
    if (auto path = find_path(state, slice.inode_id)) return *path;
  }
  if (auto path = find_snapshot_path(state, slice)) return *path;
  if (const auto id = find_trash_entry(state, slice.inode_id)) {
    return fmt::format("(trash entry {}) {}", to_integer(*id),
                       find_trash_path(state, *id));
  }
  return fmt::format("(unlinked inode {})", slice.inode_id);
}

bool is_slice_unchanged(const State& state, const CoveringSnapshot& snapshot,
                        const SliceKey& slice) {
  return find_version(state.saved_slices,
                      {snapshot.root_id, slice.inode_id, slice.file_offset,
                       snapshot.snapshot_id}) == nullptr;
}

bool is_needed_by_snapshot(const State& state,
                           const CoveringSnapshots& snapshots, InodeId inode_id,
                           const FileSlice& slice) {
  return !get_saved_extent_owners(state, slice.row.extent_address).empty() ||
         std::ranges::any_of(snapshots, [&](const CoveringSnapshot& snapshot) {
           return is_slice_unchanged(state, snapshot,
                                     {inode_id, slice.file_offset});
         });
}

bool is_unchanged_since_backup(const State& state, InodeId inode_id) {
  const InodeRow* inode = state.inodes.find_row(inode_id);
  return inode != nullptr &&
         (inode->data_version < state.globals.event_summary.last_backup_index ||
          state.moved_files.find_row(inode_id) != nullptr);
}

bool is_extent_in_backup(const State& state, uint64_t address) {
  const EventSummaryRow& summary = state.globals.event_summary;
  // Version 0.1.0 recorded only the time of a backup.
  if (summary.last_backup_index == 0)
    return summary.last_backup_time.seconds != 0;
  return state.extents.get_row(address).commit_index <
         summary.last_backup_index;
}

uint64_t find_oldest_backup_index(const State& state) {
  const uint64_t latest_index =
      state.globals.event_summary.completed_backup_index;
  for (const auto& [root_id, id] : get_snapshots(state, kRootInodeId)) {
    // `backup create --snapshot` uses the name of its file.
    if (state.directory_snapshots.get_row(id).name.ends_with(".backup"))
      return std::min(latest_index, to_integer(id));
  }
  return latest_index;
}

}  // namespace arenafs::metadata
