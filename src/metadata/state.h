// The tables of the state machine and the indexes derived from them.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <compare>
#include <cstdint>
#include <limits>
#include <string>
#include <utility>

#include "base/identifiers.h"
#include "metadata/directory_snapshots/rows.h"
#include "metadata/rows.h"
#include "metadata/tables/table.h"
#include "metadata/trash/rows.h"

namespace arenafs::metadata {

inline constexpr uint64_t kMaxUint64 = std::numeric_limits<uint64_t>::max();

// Maps the address of each range to its length. Ranges are maximal, except that
// none crosses the boundary of an arena.
using RangeTable = Table<uint64_t, uint64_t>;

// clang-tidy 14 mistakes the 0 in a defaulted <=> for a null pointer.
// NOLINTBEGIN(modernize-use-nullptr)

struct GrantableArena {
  LunId lun_id{};
  uint64_t free_bytes = 0;
  uint64_t address = 0;

  auto operator<=>(const GrantableArena&) const = default;
};

struct OpenWriterKey {
  Generation generation{};
  InodeId inode_id{};

  auto operator<=>(const OpenWriterKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&OpenWriterKey::generation, &OpenWriterKey::inode_id);
  }
};

// NOLINTEND(modernize-use-nullptr)

// A file, and the directory of a quota.
using QuotaLinkKey = std::pair<InodeId, InodeId>;

// A function of the tables. Snapshots omit it.
struct Indexes {
  // Those that await their reclaim, so not `retained_inodes`.
  absl::btree_set<InodeId> unlinked_inode_ids;

  // See quota_links.h. Both omit zeros. The first counts the names of a file
  // under a quota, less one if its charge is there. The second has, by quota,
  // the files with a name there whose charge is elsewhere.
  absl::btree_map<QuotaLinkKey, uint64_t> extra_link_counts;
  absl::btree_map<InodeId, Totals> uncharged_totals;
  // By directory and height: the number of its subdirectories whose subtrees
  // have that many levels. See directory_depth.h.
  absl::btree_map<std::pair<InodeId, uint64_t>, uint64_t> subdirectory_heights;

  // Arenas with a row, free bytes and no grant, that are not withheld.
  absl::btree_set<GrantableArena> grantable_arenas;
  absl::btree_set<uint64_t> quarantined_arena_addresses;
  // ArenaRow::move_index and address, and the free bytes of those arenas.
  absl::btree_set<std::pair<uint64_t, uint64_t>> backup_arenas;
  absl::btree_map<LunId, uint64_t> backup_arena_bytes;
  // Holder and arena address.
  absl::btree_set<std::pair<Generation, uint64_t>> open_grants;
  absl::btree_set<uint64_t> revoked_arena_addresses;

  absl::btree_set<std::pair<std::string, Generation>> member_names;
  // Fence index and member.
  absl::btree_set<std::pair<uint64_t, Generation>> unconfirmed_fences;
  // Members that are fenced, released and confirmed.
  absl::btree_set<Generation> retired_generations;
  absl::btree_set<std::pair<Generation, InodeId>> leased_inodes;
  absl::btree_set<std::pair<Generation, InodeId>> locked_inodes;

  // The directory snapshots that are not deleted, by root, and the others.
  absl::btree_set<std::pair<InodeId, SnapshotId>> root_snapshots;
  absl::btree_set<SnapshotId> deleted_snapshot_ids;
  // The footprints of the extents that have saved slices and no live one.
  uint64_t snapshot_bytes = 0;
  // The saved slices that are not absent.
  absl::btree_set<SavedSliceStart> saved_slice_starts;

  // The entries of the trash by inode, by parent and expiry, and by expiry.
  absl::btree_set<std::pair<InodeId, TrashId>> trash_inodes;
  absl::btree_set<std::tuple<InodeId, uint64_t, TrashId>> trash_children;
  absl::btree_set<std::pair<uint64_t, TrashId>> trash_expiries;
  // By parent and hash_trash_name().
  absl::btree_set<std::tuple<InodeId, uint64_t, TrashId>> trash_names;
  // By TrashRow::restored_inode_id, unless that is zero.
  absl::btree_map<InodeId, TrashId> restored_directories;
  // The sum of `retained_inodes`.
  uint64_t trash_bytes = 0;

  bool operator==(const Indexes&) const = default;
};

// See quota_preparation.h.
struct QuotaPreparation {
  // The counts of lower files are correct, except those of `stale_file_ids`.
  InodeId next_file_id{};
  absl::btree_set<InodeId> stale_file_ids;
  // The files that will form Indexes::uncharged_totals, and their sum.
  absl::btree_map<InodeId, uint64_t> uncharged_sizes;
  uint64_t uncharged_bytes = 0;
  // The time of the last step.
  int64_t step_seconds = 0;
};

struct State {
  // Sets the observers of the tables. See directory_snapshots/saved_rows.h.
  State();

  Globals globals;

  Table<InodeId, InodeRow> inodes;
  Table<EntryKey, EntryRow> entries;
  Table<InodeId, std::string> symlink_targets;
  Table<AttributeKey, std::string> extended_attributes;
  Table<SliceKey, SliceRow> slices;
  // Maps the start of a hole to its end. See pending_holes.h.
  Table<SliceKey, uint64_t> pending_holes;
  // By address, which is disk order.
  Table<uint64_t, ExtentRow> extents;
  Table<FindingKey, FindingRow> findings;
  // The inverses of `entries` and `slices`. Unlike the Indexes they are stored,
  // because sorting them would stall a restore for seconds.
  Table<InodeLink, EmptyRow> links;
  Table<ExtentOwner, EmptyRow> extent_owners;

  // One per directory that has not been removed. See directory_totals.h.
  Table<InodeId, DirectoryRow> directories;
  // One per file with several links: the directory whose totals count it.
  Table<InodeId, InodeId> charged_directories;
  Table<InodeId, QuotaRow> quotas;

  // Each byte of an arena with a row lies in exactly one extent footprint, free
  // range or granted range. Arenas and grants are keyed by arena address.
  Table<LunId, LunRow> luns;
  Table<uint64_t, ArenaRow> arenas;
  Table<uint64_t, GrantRow> grants;
  RangeTable free_ranges;
  RangeTable granted_ranges;
  // By uuid. Their block servers must not register them again.
  Table<uint64_t, LunId> removed_luns;
  // The files whose data version only moves have raised since a backup.
  Table<InodeId, EmptyRow> moved_files;

  Table<Generation, MemberRow> members;
  // Serialized proto::RetryRecord.
  Table<RetryKey, std::string> retry_records;
  Table<InodeId, WriteLeaseRow> write_leases;
  // The epoch of the last released lease. See open_writers.h.
  Table<OpenWriterKey, LeaseEpoch> open_writers;
  Table<LockKey, LockRow> locks;
  // Serialized proto::Event, by ascending event id.
  Table<uint64_t, std::string> events;

  // One per LUN that the current pass has not finished.
  Table<LunId, ScrubCursorRow> scrub_cursors;
  // The messages of the latest metadata check, by index.
  Table<uint64_t, std::string> scrub_violations;

  Table<SnapshotId, DirectorySnapshotRow> directory_snapshots;
  Table<ScheduleKey, ScheduleRow> snapshot_schedules;
  Table<SavedKey, SavedInodeRow> saved_inodes;
  // Serialized proto::SavedInodeDetails, unless empty.
  Table<SavedKey, std::string> saved_inode_details;
  Table<SavedKey, EntryRow> saved_entries;
  Table<SavedKey, SliceRow> saved_slices;
  Table<SavedExtentOwner, EmptyRow> saved_extent_owners;
  // The newest snapshot of the root that enclosed a link which the inode has
  // lost since. It also covers what a directory contains.
  Table<FormerRootKey, SnapshotId> former_roots;
  // One per saved inode, entry and slice and per former root, by snapshot.
  Table<ChangeKey, EmptyRow> snapshot_changes;

  // The seconds for which a directory's subtree keeps deletions.
  Table<InodeId, uint64_t> trash_policies;
  Table<TrashId, TrashRow> trash_entries;
  Table<InodeId, RetainedRow> retained_inodes;
  // Maps a file with an unfinished truncation to the inode in the trash that
  // receives its slices. See truncation.h.
  Table<InodeId, InodeId> truncation_copies;

  // Serialized proto::DataLossRecord. See data_loss.h.
  Table<InodeId, std::string> data_losses;

  Indexes indexes;
  // By directory. Snapshots omit them, so they can differ between replicas.
  absl::btree_map<InodeId, QuotaPreparation> quota_preparations;

  // For the replay of commands with rules_version 1, whose grants depended on
  // them. Snapshots omit both. See journal/bug-move-before-adoption.md.
  //
  // The arenas that had a grant when their LUN moved before its adoption.
  absl::btree_set<uint64_t> unadopted_arena_addresses;
  // Those that a later move has withheld. No drain returns them.
  absl::btree_set<uint64_t> undrainable_arena_addresses;
};

// Calls visit(table) for each table of a State, in the order of the snapshot
// format.
template <typename StateType, typename Visitor>
void for_each_table(StateType& state, Visitor visit) {
  visit(state.inodes);
  visit(state.entries);
  visit(state.symlink_targets);
  visit(state.extended_attributes);
  visit(state.slices);
  visit(state.extents);
  visit(state.findings);
  visit(state.links);
  visit(state.extent_owners);
  visit(state.directories);
  visit(state.charged_directories);
  visit(state.quotas);
  visit(state.luns);
  visit(state.grants);
  visit(state.arenas);
  visit(state.free_ranges);
  visit(state.granted_ranges);
  visit(state.members);
  visit(state.retry_records);
  visit(state.write_leases);
  visit(state.locks);
  visit(state.events);
  visit(state.scrub_cursors);
  visit(state.scrub_violations);
  // Since version 5.
  visit(state.pending_holes);
  visit(state.open_writers);
  // Since version 7.
  visit(state.directory_snapshots);
  visit(state.snapshot_schedules);
  visit(state.saved_inodes);
  visit(state.saved_inode_details);
  visit(state.saved_entries);
  visit(state.saved_slices);
  visit(state.saved_extent_owners);
  visit(state.former_roots);
  visit(state.snapshot_changes);
  visit(state.trash_policies);
  visit(state.trash_entries);
  visit(state.retained_inodes);
  // Since version 8.
  visit(state.removed_luns);
  // Since version 9.
  visit(state.moved_files);
  // Since version 10.
  visit(state.data_losses);
  visit(state.truncation_copies);
}

// Adds one row to the indexes. It reads only tables that precede the row's own
// in for_each_table(), and they need not be consistent.
void index_row(const State& state, Indexes& indexes, InodeId inode_id,
               const InodeRow& inode);
void index_row(const State& state, Indexes& indexes, InodeId inode_id,
               const QuotaRow& quota);
void index_row(const State& state, Indexes& indexes, uint64_t address,
               const ArenaRow& arena);
void index_row(const State& state, Indexes& indexes, uint64_t address,
               const GrantRow& grant);
void index_row(const State& state, Indexes& indexes, Generation generation,
               const MemberRow& member);
void index_row(const State& state, Indexes& indexes, InodeId inode_id,
               const WriteLeaseRow& lease);
void index_row(const State& state, Indexes& indexes, const LockKey& key,
               const LockRow& lock);
void index_row(const State& state, Indexes& indexes, SnapshotId snapshot_id,
               const DirectorySnapshotRow& snapshot);
void index_row(const State& state, Indexes& indexes, const SavedKey& key,
               const SliceRow& row);
void index_row(const State& state, Indexes& indexes,
               const SavedExtentOwner& owner, const EmptyRow& row);
void index_row(const State& state, Indexes& indexes, TrashId id,
               const TrashRow& row);
void index_row(const State& state, Indexes& indexes, InodeId inode_id,
               const RetainedRow& row);
template <typename Key, typename Row>
void index_row(const State& /*state*/, Indexes& /*indexes*/, const Key& /*key*/,
               const Row& /*row*/) {}

// Calls index_row() for every row, and index_heights().
Indexes build_indexes(const State& state);

// Returns the pairs of an index whose first element is `generation`.
template <typename Second>
auto get_member_range(
    const absl::btree_set<std::pair<Generation, Second>>& index,
    Generation generation) {
  return get_key_range(index, {generation, Second{0}},
                       {generation, Second{kMaxUint64}});
}

// Adds the arena at `address` to `indexes.grantable_arenas`, if it qualifies.
void index_grantable_arena(const State& state, Indexes& indexes,
                           uint64_t address);

}  // namespace arenafs::metadata
