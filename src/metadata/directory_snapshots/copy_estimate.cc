#include "metadata/directory_snapshots/copy_estimate.h"

#include <sys/stat.h>

#include <algorithm>

#include "metadata/directories.h"
#include "metadata/directory_snapshots/view.h"
#include "metadata/extent_map.h"
#include "metadata/pending_holes.h"
#include "metadata/truncation.h"

namespace arenafs::metadata {
namespace {

// The rows of one version in the given tables, and its change.
template <typename... Tables>
constexpr uint64_t kVersionSize =
    (decltype(State::snapshot_changes)::kTripledRowSize + ... +
     Tables::kTripledRowSize) /
    2;

template <typename Row>
uint64_t count_missing_versions(const Table<SavedKey, Row>& saved,
                                const CoveringSnapshots& snapshots,
                                InodeId inode_id, uint64_t position) {
  return std::ranges::count_if(snapshots, [&](const CoveringSnapshot& item) {
    return find_version(saved, {item.root_id, inode_id, position,
                                item.snapshot_id}) == nullptr;
  });
}

}  // namespace

const CoveringSnapshots& CopyEstimate::list_snapshots(InodeId inode_id) {
  if (std::exchange(listed_inode_id_, inode_id) != inode_id)
    snapshots_ = list_covering_snapshots(state_, inode_id);
  return snapshots_;
}

void CopyEstimate::add_inode(InodeId inode_id) {
  add_inode_versions(inode_id, list_snapshots(inode_id));
}

void CopyEstimate::add_link(InodeId inode_id, InodeId parent_id) {
  if (is_after_all_snapshots(state_, inode_id)) return;
  CoveringSnapshots snapshots;
  std::ranges::copy_if(
      list_enclosing_snapshots(state_, parent_id),
      std::back_inserter(snapshots), [&](const CoveringSnapshot& item) {
        return inode_id <= state_.directory_snapshots.get_row(item.snapshot_id)
                               .last_inode_id;
      });
  add_inode_versions(inode_id, snapshots);
}

void CopyEstimate::add_inode_versions(InodeId inode_id,
                                      const CoveringSnapshots& snapshots) {
  if (state_.inodes.find_row(inode_id) == nullptr) return;
  const uint64_t count =
      count_missing_versions(state_.saved_inodes, snapshots, inode_id, 0);
  if (count == 0) return;
  size_ += count * (kVersionSize<decltype(State::saved_inodes),
                                 decltype(State::saved_inode_details)> +
                    get_live_details(state_, inode_id).ByteSizeLong());
}

void CopyEstimate::add_entry(InodeId parent_id, std::string_view name) {
  const Result<EntrySlot> slot = find_entry(state_, parent_id, name);
  if (slot.has_error()) return;
  add_inode(parent_id);
  size_ +=
      count_missing_versions(state_.saved_entries, list_snapshots(parent_id),
                             parent_id, slot.get_value().key.cookie) *
      (kVersionSize<decltype(State::saved_entries)> + name.size());
  add_inode(slot.get_value().inode_id);
}

void CopyEstimate::add_moved_entry(InodeId parent_id, std::string_view name,
                                   InodeId new_parent_id) {
  add_entry(parent_id, name);
  const Result<EntrySlot> slot = find_entry(state_, parent_id, name);
  if (slot.has_error()) return;
  add_link(slot.get_value().inode_id, new_parent_id);
  // Even a directory that is later than the snapshots records their roots.
  if (!S_ISDIR(slot.get_value().file_type)) return;
  size_ += list_enclosing_snapshots(state_, parent_id).size() *
           kVersionSize<decltype(State::former_roots)>;
}

void CopyEstimate::add_slices(InodeId inode_id, uint64_t start, uint64_t end,
                              size_t new_count) {
  const CoveringSnapshots& snapshots = list_snapshots(inode_id);
  if (snapshots.empty()) return;
  const std::vector<FileSlice> slices =
      list_slices(state_, inode_id, start, end, remaining_slice_count_);
  remaining_slice_count_ -= slices.size();
  uint64_t count = new_count * snapshots.size();
  for (const FileSlice& slice : slices) {
    // The step can erase other slices than the listed ones.
    count += remaining_slice_count_ == 0
                 ? snapshots.size()
                 : count_missing_versions(state_.saved_slices, snapshots,
                                          inode_id, slice.file_offset);
  }
  size_ += count * kVersionSize<decltype(State::saved_slices),
                                decltype(State::saved_extent_owners)>;
}

void CopyEstimate::add_hidden_slices(InodeId inode_id) {
  const InodeRow* inode = state_.inodes.find_row(inode_id);
  if (inode == nullptr) return;
  const std::optional<PendingHole> hole = find_pending_hole(state_, inode_id);
  if (hole) add_slices(inode_id, hole->start, hole->end);
  if (has_truncated_slices(*inode))
    add_slices(inode_id, inode->size, kMaxFileSize);
  if (hole || has_truncated_slices(*inode)) add_inode(inode_id);
}

}  // namespace arenafs::metadata
