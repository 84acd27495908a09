// Predicts the memory of the rows that a change would save for snapshots.
#pragma once

#include <string_view>

#include "metadata/directory_snapshots/catalog.h"
#include "metadata/state.h"
#include "protocol/limits.h"

namespace arenafs::metadata {

// The parts of one command. An absent inode or an invalid name adds nothing.
// Valid until the state changes.
class CopyEstimate {
 public:
  // Exceeds what one command saves for one root.
  static constexpr uint64_t kMaxSizePerRoot = uint64_t{64} << 20;

  explicit CopyEstimate(const State& state) : state_(state) {}

  // A change of the inode's attributes, extended attributes or links.
  void add_inode(InodeId inode_id);
  // A change of the entry, of its directory, and of the inode that it names.
  void add_entry(InodeId parent_id, std::string_view name);
  // The same for an entry whose inode gets a name in `new_parent_id`.
  void add_moved_entry(InodeId parent_id, std::string_view name,
                       InodeId new_parent_id);
  // A change of the inode that follows its new link in `parent_id`.
  void add_link(InodeId inode_id, InodeId parent_id);
  // The erasure of the slices in [start, end), and `new_count` insertions.
  void add_slices(InodeId inode_id, uint64_t start, uint64_t end,
                  size_t new_count = 0);
  // The erasure of the slices that a truncation or a pending hole hides.
  void add_hidden_slices(InodeId inode_id);

  // In the units of compute_state_size(). Zero if no snapshot needs a copy.
  uint64_t get_size() const { return size_; }

 private:
  const CoveringSnapshots& list_snapshots(InodeId inode_id);
  void add_inode_versions(InodeId inode_id, const CoveringSnapshots& snapshots);

  const State& state_;
  uint64_t size_ = 0;
  // One command erases no more.
  size_t remaining_slice_count_ = 2 * kMaxErasedSliceCount;
  // The result of the last list_snapshots().
  InodeId listed_inode_id_{};
  CoveringSnapshots snapshots_;
};

}  // namespace arenafs::metadata
