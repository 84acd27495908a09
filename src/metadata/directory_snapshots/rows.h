// The keys and rows of the tables of directory snapshots. A root is a directory
// that has snapshots. See docs/snapshots.md.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <tuple>

#include "metadata/rows.h"

namespace arenafs::metadata {

// clang-tidy 14 mistakes the 0 in a defaulted <=> for a null pointer.
// NOLINTBEGIN(modernize-use-nullptr)

// The log index of the command that created the snapshot.
enum class SnapshotId : uint64_t {};

constexpr uint64_t format_as(SnapshotId snapshot_id) {
  return to_integer(snapshot_id);
}

// The fields without a comment are those of proto::DirectorySnapshot.
struct DirectorySnapshotRow {
  InodeId root_id{};
  std::string name;
  Time time;
  // The snapshot contains no later inode.
  InodeId last_inode_id{};
  Totals totals;
  uint64_t replaced_bytes = 0;
  uint64_t period_seconds = 0;
  // DirectorySnapshotCommand.Create.request_id.
  uint64_t request_id = 0;
  // It is invisible, and the row remains until its saved rows are pruned.
  bool is_deleted = false;

  static constexpr auto get_fields() {
    using Row = DirectorySnapshotRow;
    return std::tuple(&Row::root_id, &Row::name, &Row::time,
                      &Row::last_inode_id, &Row::totals, &Row::replaced_bytes,
                      &Row::period_seconds, &Row::request_id, &Row::is_deleted);
  }
};

struct ScheduleKey {
  InodeId root_id{};
  uint64_t period_seconds = 0;

  auto operator<=>(const ScheduleKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&ScheduleKey::root_id, &ScheduleKey::period_seconds);
  }
};

struct ScheduleRow {
  uint64_t keep_count = 0;
  // The start of the period after the latest snapshot, since the Unix epoch.
  uint64_t due_seconds = 0;

  // A due time beyond the next period came from a wrong clock.
  bool is_due(const ScheduleKey& key, uint64_t seconds) const {
    return seconds >= due_seconds ||
           seconds + 2 * key.period_seconds < due_seconds;
  }
  static constexpr auto get_fields() {
    return std::tuple(&ScheduleRow::keep_count, &ScheduleRow::due_seconds);
  }
};

// Identifies the version that a live row had before its first change after a
// snapshot. That version also serves the root's earlier snapshots, back to the
// previous saved one.
struct SavedKey {
  InodeId root_id{};
  InodeId inode_id{};
  // The cookie of an entry, the file offset of a slice, or zero for an inode.
  uint64_t position = 0;
  SnapshotId snapshot_id{};

  bool is_same_row(const SavedKey& other) const {
    return root_id == other.root_id && inode_id == other.inode_id &&
           position == other.position;
  }
  auto operator<=>(const SavedKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&SavedKey::root_id, &SavedKey::inode_id,
                      &SavedKey::position, &SavedKey::snapshot_id);
  }
};

// proto::SavedInodeDetails has the parts that most inodes lack.
struct SavedInodeRow {
  InodeRow inode;
  // Has no parent if the inode had no links.
  EntryKey first_link;

  static constexpr auto get_fields() {
    return std::tuple(&SavedInodeRow::inode, &SavedInodeRow::first_link);
  }
};

// A saved entry or slice has its default value if the live key was absent.
inline bool is_absent(const EntryRow& row) { return row.inode_id == InodeId{}; }
inline bool is_absent(const SliceRow& row) { return row.length == 0; }

// Part of the snapshot format.
enum class ChangeKind : uint8_t { kInode, kEntry, kSlice, kFormerRoot };

// Locates a row that carries `snapshot_id`.
struct ChangeKey {
  SnapshotId snapshot_id{};
  ChangeKind kind{};
  InodeId inode_id{};
  uint64_t position = 0;

  auto operator<=>(const ChangeKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&ChangeKey::snapshot_id, &ChangeKey::kind,
                      &ChangeKey::inode_id, &ChangeKey::position);
  }
};

struct SavedExtentOwner {
  uint64_t extent_address = 0;
  SavedKey slice;

  auto operator<=>(const SavedExtentOwner&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&SavedExtentOwner::extent_address,
                      &SavedExtentOwner::slice);
  }
};

// A SavedKey in another order. The slices of one file that carry one
// `snapshot_id` do not overlap.
struct SavedSliceStart {
  InodeId inode_id{};
  SnapshotId snapshot_id{};
  uint64_t file_offset = 0;

  auto operator<=>(const SavedSliceStart&) const = default;
};

inline SavedSliceStart make_slice_start(const SavedKey& key) {
  return {key.inode_id, key.snapshot_id, key.position};
}

struct FormerRootKey {
  InodeId inode_id{};
  InodeId root_id{};

  auto operator<=>(const FormerRootKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&FormerRootKey::inode_id, &FormerRootKey::root_id);
  }
};

// NOLINTEND(modernize-use-nullptr)

}  // namespace arenafs::metadata
