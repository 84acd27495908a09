#include "metadata/trash/shared_space.h"

#include <algorithm>
#include <utility>

#include "metadata/directory_snapshots/saved_rows.h"
#include "metadata/extent_users.h"
#include "metadata/state.h"
#include "protocol/extent_format.h"

namespace arenafs::metadata {

bool SharedTrashScan::advance_scan(const State& state, size_t max_row_count) {
  size_t row_count = 0;
  for (const auto& [inode_id, row] :
       state.retained_inodes.get_range(inode_id_, InodeId{kMaxUint64})) {
    if (std::exchange(inode_id_, inode_id) != inode_id) file_offset_ = 0;
    if (row_count++ >= max_row_count) return false;
    if (row.exclusive_bytes >= state.inodes.get_row(inode_id).mapped_bytes)
      continue;
    if (file_offset_ == 0)
      totals_.trash_bytes -= static_cast<int64_t>(row.exclusive_bytes);
    const CoveringSnapshots snapshots =
        list_covering_snapshots(state, inode_id);
    for (const auto& [key, slice] : state.slices.get_range(
             {inode_id, file_offset_}, {inode_id, kMaxUint64})) {
      row_count += add_extent(state, slice.extent_address, key.file_offset);
      for (const CoveringSnapshot& snapshot : snapshots) {
        if (is_slice_unchanged(state, snapshot, key))
          totals_.replaced_bytes[snapshot.snapshot_id] += slice.length;
      }
      row_count += snapshots.size();
      file_offset_ = key.file_offset + 1;
      if (row_count >= max_row_count) return false;
    }
  }
  result_ = std::exchange(totals_, {});
  inode_id_ = {};
  file_offset_ = 0;
  return true;
}

size_t SharedTrashScan::add_extent(const State& state, uint64_t address,
                                   uint64_t file_offset) {
  // An extent of more files counts as used.
  constexpr size_t kMaxFileCount = 4096;
  const auto owners = get_extent_owners(state, address);
  // Only the first slice of an extent counts it.
  if (owners.begin()->first.slice != SliceKey{inode_id_, file_offset}) return 1;
  bool is_in_snapshot = !get_saved_extent_owners(state, address).empty();
  size_t file_count = 0;
  for (auto owner = owners.begin(); owner != owners.end();) {
    const InodeId owner_id = owner->first.slice.inode_id;
    if (++file_count > kMaxFileCount ||
        state.retained_inodes.find_row(owner_id) == nullptr) {
      return file_count;
    }
    // A snapshot reads the live slices of a file in the trash.
    is_in_snapshot |= !list_covering_snapshots(state, owner_id).empty();
    owner = state.extent_owners.get_rows().upper_bound(
        {address, {owner_id, kMaxUint64}});
  }
  const uint64_t footprint =
      get_footprint(state.extents.get_row(address).data_length);
  if (is_in_snapshot) {
    totals_.snapshot_bytes += footprint;
  } else {
    totals_.trash_bytes += static_cast<int64_t>(footprint);
  }
  return file_count;
}

void SharedTrashScan::correct_usage(proto::Usage& usage) const {
  // The limits bound the error of a result that predates a purge.
  if (usage.trash_entry_count() == 0) return;
  const uint64_t used_bytes =
      usage.capacity_bytes() -
      std::min(
          usage.capacity_bytes(),
          usage.free_bytes() + usage.withheld_bytes() + usage.snapshot_bytes());
  const uint64_t trash_bytes =
      std::min<uint64_t>(std::max<int64_t>(result_.trash_bytes, 0), used_bytes);
  usage.set_trash_bytes(usage.trash_bytes() + trash_bytes);
  usage.set_free_bytes(usage.free_bytes() + trash_bytes);
  if (usage.snapshot_count() == 0) return;
  usage.set_snapshot_bytes(
      usage.snapshot_bytes() +
      std::min(result_.snapshot_bytes, used_bytes - trash_bytes));
}

void SharedTrashScan::correct_snapshots(
    proto::DirectorySnapshotResponse& list) const {
  for (proto::DirectorySnapshot& snapshot : *list.mutable_snapshots()) {
    const auto bytes = result_.replaced_bytes.find(SnapshotId{snapshot.id()});
    if (bytes != result_.replaced_bytes.end())
      snapshot.set_replaced_bytes(snapshot.replaced_bytes() + bytes->second);
  }
}

}  // namespace arenafs::metadata
