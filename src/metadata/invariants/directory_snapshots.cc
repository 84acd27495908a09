#include <absl/container/flat_hash_map.h>

#include "metadata/directory_snapshots/catalog.h"
#include "metadata/invariants/invariants.h"
#include "metadata/storage.pb.h"

namespace arenafs::metadata {
namespace {

void check_saved_key(const State& state, ChangeKind kind, const SavedKey& key,
                     Violations& violations) {
  const DirectorySnapshotRow* snapshot =
      state.directory_snapshots.find_row(key.snapshot_id);
  violations.expect_true(
      snapshot != nullptr && snapshot->root_id == key.root_id &&
          state.snapshot_changes.find_row(
              {key.snapshot_id, kind, key.inode_id, key.position}) != nullptr,
      "saved row of inode_id={} has no snapshot_id={} or no change row",
      key.inode_id, key.snapshot_id);
}

void check_saved_slices(const State& state, Violations& violations) {
  size_t slice_count = 0;
  absl::flat_hash_map<SnapshotId, uint64_t> replaced_bytes;
  for (const auto& [key, slice] : state.saved_slices.get_rows()) {
    check_saved_key(state, ChangeKind::kSlice, key, violations);
    if (is_absent(slice)) continue;
    ++slice_count;
    replaced_bytes[key.snapshot_id] += slice.length;
    const ExtentRow* extent = state.extents.find_row(slice.extent_address);
    violations.expect_true(extent != nullptr &&
                               uint64_t{slice.extent_offset} + slice.length <=
                                   extent->data_length &&
                               state.saved_extent_owners.find_row(
                                   {slice.extent_address, key}) != nullptr,
                           "saved slice at file_offset={} of inode_id={} lies "
                           "outside any extent or has no owner row",
                           key.position, key.inode_id);
  }
  violations.expect_true(
      state.saved_extent_owners.get_rows().size() == slice_count,
      "saved owner rows={} differ from saved slices={}",
      state.saved_extent_owners.get_rows().size(), slice_count);
  for (const auto& [snapshot_id, snapshot] :
       state.directory_snapshots.get_rows()) {
    violations.expect_harmless(
        snapshot.replaced_bytes == replaced_bytes[snapshot_id],
        "snapshot_id={} has replaced_bytes={}, expected {}", snapshot_id,
        snapshot.replaced_bytes, replaced_bytes[snapshot_id]);
  }
}

}  // namespace

void check_directory_snapshots(const State& state, Violations& violations) {
  for (const auto& [snapshot_id, snapshot] :
       state.directory_snapshots.get_rows()) {
    violations.expect_true(
        snapshot.is_deleted ||
            state.directories.find_row(snapshot.root_id) != nullptr,
        "snapshot_id={} has no directory", snapshot_id);
  }
  for (const auto& [key, schedule] : state.snapshot_schedules.get_rows()) {
    violations.expect_true(
        key.period_seconds > 0 &&
            state.directories.find_row(key.root_id) != nullptr,
        "snapshot schedule of inode_id={} has no period or no directory",
        key.root_id);
  }
  for (const auto& [key, row] : state.saved_inodes.get_rows())
    check_saved_key(state, ChangeKind::kInode, key, violations);
  for (const auto& [key, details] : state.saved_inode_details.get_rows()) {
    violations.expect_true(
        state.saved_inodes.find_row(key) != nullptr &&
            proto::SavedInodeDetails().ParseFromString(details),
        "saved details of inode_id={} have no inode or are malformed",
        key.inode_id);
  }
  for (const auto& [key, row] : state.saved_entries.get_rows())
    check_saved_key(state, ChangeKind::kEntry, key, violations);
  check_saved_slices(state, violations);
  for (const auto& [key, snapshot_id] : state.former_roots.get_rows()) {
    check_saved_key(state, ChangeKind::kFormerRoot,
                    {key.root_id, key.inode_id, 0, snapshot_id}, violations);
    violations.expect_harmless(state.inodes.find_row(key.inode_id) != nullptr,
                               "former root of missing inode_id={}",
                               key.inode_id);
  }
  const size_t row_count = state.saved_inodes.get_rows().size() +
                           state.saved_entries.get_rows().size() +
                           state.saved_slices.get_rows().size() +
                           state.former_roots.get_rows().size();
  violations.expect_true(state.snapshot_changes.get_rows().size() == row_count,
                         "change rows={} differ from saved rows={}",
                         state.snapshot_changes.get_rows().size(), row_count);
}

}  // namespace arenafs::metadata
