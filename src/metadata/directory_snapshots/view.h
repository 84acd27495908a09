#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "metadata/extent_map.h"
#include "metadata/state.h"
#include "metadata/storage.pb.h"

namespace arenafs::metadata {

// Returns the version of a row that serves `key.snapshot_id`: the first one
// with that or a later id. Null means that the live row does.
template <typename Row>
const Row* find_version(const Table<SavedKey, Row>& saved,
                        const SavedKey& key) {
  const auto version = saved.get_rows().lower_bound(key);
  return version != saved.get_rows().end() && version->first.is_same_row(key)
             ? &version->second
             : nullptr;
}

proto::SavedInodeDetails get_live_details(const State& state, InodeId inode_id);

// A bounded part of the entries of a directory or of the slices of a file.
template <typename Row>
struct ViewPage {
  // With the cookie or the file offset of each.
  std::vector<std::pair<uint64_t, const Row*>> rows;
  // Where the next page starts, unless this is the last. It advances even if
  // `rows` is empty.
  std::optional<uint64_t> next_position;
};

struct SlicePage {
  std::vector<FileSlice> slices;
  // `slices` has all that overlap the range from the requested offset to here.
  uint64_t end_offset = 0;
};

// Reads the tree of one directory snapshot. An inode that the tree does not
// contain gives an arbitrary version. Valid until the next command.
class SnapshotView {
 public:
  // kStaleInode if the snapshot does not exist.
  static Result<SnapshotView> open_view(const State& state,
                                        SnapshotId snapshot_id);

  SnapshotId get_id() const { return id_; }
  const DirectorySnapshotRow& get_snapshot() const { return *snapshot_; }

  // kStaleInode if the inode did not exist.
  Result<const InodeRow*> find_inode(InodeId inode_id) const;
  // These require that find_inode() succeeds.
  proto::SavedInodeDetails get_details(InodeId inode_id) const;
  std::vector<EntryKey> list_links(InodeId inode_id) const;
  // As Attributes of types.proto, with the snapshot's id.
  void store_attributes(InodeId inode_id, proto::Attributes& attributes) const;

  // Both return null for an absent entry.
  const EntryRow* find_entry(const EntryKey& key) const;
  const EntryRow* find_entry(InodeId parent_id, std::string_view name) const;
  ViewPage<EntryRow> list_entries(InodeId inode_id, uint64_t first_cookie,
                                  size_t max_count) const;
  // As list_visible_slices(). `end_offset` exceeds `offset`, unless that is
  // kMaxFileSize.
  SlicePage list_slices(InodeId inode_id, uint64_t offset,
                        size_t max_count) const;

  // Paths are relative to the root, whose own is empty. Both return nothing for
  // what lies outside the tree.
  std::optional<std::string> find_path(const EntryKey& link) const;
  std::optional<std::string> find_path(InodeId inode_id) const;
  // Follows no symbolic link. Returns zero for an absent path.
  InodeId resolve_path(std::string_view path) const;

 private:
  SnapshotView(const State& state, SnapshotId snapshot_id,
               const DirectorySnapshotRow& snapshot)
      : state_(&state), id_(snapshot_id), snapshot_(&snapshot) {}

  SavedKey make_key(InodeId inode_id, uint64_t position = 0) const {
    return {snapshot_->root_id, inode_id, position, id_};
  }
  // Has no parent if the inode had no links.
  EntryKey get_first_link(InodeId inode_id) const;
  // Returns the start of the slice that spans `offset`, or else `offset`.
  uint64_t find_slice_start(InodeId inode_id, uint64_t offset) const;

  const State* state_;
  SnapshotId id_;
  const DirectorySnapshotRow* snapshot_;
};

// Returns a path ROOT/.snapshots/NAME/... of a file that has the saved slice.
std::optional<std::string> find_saved_slice_path(const State& state,
                                                 const SavedKey& key);

}  // namespace arenafs::metadata
