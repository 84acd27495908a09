#include "metadata/trash/purge_planner.h"

#include <algorithm>

#include "metadata/quarantined_arenas.h"
#include "protocol/extent_format.h"

namespace arenafs::metadata {
namespace {

// The fraction of the usable space that the trash leaves unused.
constexpr uint64_t kReserveDivisor = 10;
constexpr size_t kMaxExaminedRowCount = 8192;
// Exceeds the grace period of a replaced file.
constexpr uint64_t kMaxReclaimSeconds = 3;

uint64_t compute_excess_bytes(uint64_t required_bytes,
                              uint64_t capacity_bytes) {
  const uint64_t limit = capacity_bytes - capacity_bytes / kReserveDivisor;
  return required_bytes - std::min(required_bytes, limit);
}

UsableSpace compute_planned_space(const State& state,
                                  const PurgeConditions& conditions,
                                  const LunSet& excluded_luns) {
  UsableSpace space = compute_usable_space(state, excluded_luns);
  space.withheld_bytes -=
      count_quarantined_bytes(state, conditions.releasable_luns & space.luns);
  return space;
}

// Returns an upper bound on what the erasure of the inode frees on `luns`.
// Whether its extents are shared can change before the purge applies.
uint64_t estimate_freed_bytes(const State& state, InodeId inode_id,
                              const LunSet& luns, size_t& row_count) {
  uint64_t byte_count = 0;
  const size_t max_row_count = ++row_count + kMaxExaminedRowCount;
  for (const auto& [key, slice] :
       state.slices.get_range({inode_id, 0}, {inode_id, kMaxUint64})) {
    if (++row_count > max_row_count) return kMaxUint64;
    if (!luns[to_integer(get_lun_id(slice.extent_address))]) continue;
    byte_count +=
        get_footprint(state.extents.get_row(slice.extent_address).data_length);
  }
  return byte_count;
}

// The purge of such an entry would free its data only later, and the next ones
// would be purged meanwhile. So it stays, and counts as if it were purged.
bool awaits_reclaim(const State& state, const TrashRow& row,
                    const PurgeConditions& conditions) {
  return conditions.waits_for_reclaims &&
         conditions.now_seconds - row.deletion_seconds <= kMaxReclaimSeconds &&
         state.indexes.unlinked_inode_ids.contains(row.inode_id) &&
         state.inodes.get_row(row.inode_id).mapped_bytes > 0;
}

void select_first_entries(const State& state, const PurgeConditions& conditions,
                          std::vector<TrashId>& ids) {
  const UsableSpace space = compute_planned_space(state, conditions, {});
  uint64_t excess_bytes = compute_excess_bytes(
      space.get_required_bytes() + conditions.unreleased_bytes,
      space.capacity_bytes);
  // The data on a draining LUN counts too.
  const LunSet all_luns = LunSet().set();
  size_t row_count = 0;
  for (const auto& [expiry_seconds, id] : state.indexes.trash_expiries) {
    const TrashRow& row = state.trash_entries.get_row(id);
    const bool is_due = expiry_seconds < conditions.now_seconds ||
                        conditions.purges_everything || row.is_purging;
    if (ids.size() == kMaxPurgeCount || row_count > kMaxExaminedRowCount ||
        (!is_due && excess_bytes == 0)) {
      return;
    }
    const bool is_deferred = !is_due && awaits_reclaim(state, row, conditions);
    if (!is_deferred) ids.push_back(id);
    if (is_deferred || (excess_bytes > 0 && state.retained_inodes.find_row(
                                                row.inode_id) != nullptr)) {
      excess_bytes -= std::min(
          excess_bytes,
          estimate_freed_bytes(state, row.inode_id, all_luns, row_count));
    }
  }
}

}  // namespace

std::vector<TrashId> PurgePlanner::select_entries(
    const State& state, const PurgeConditions& conditions) {
  std::vector<TrashId> ids = std::exchange(previous_ids_, {});
  // A partly purged file cannot be restored, so it goes first.
  std::erase_if(ids, [&](TrashId id) {
    const TrashRow* row = state.trash_entries.find_row(id);
    return row == nullptr || !row->is_purging;
  });
  if (ids.empty() && !state.indexes.trash_expiries.empty())
    select_first_entries(state, conditions, ids);

  std::vector<Cursor> cursors;
  for (const LunSet& luns : conditions.avoided_luns) {
    const auto known = std::ranges::find(cursors_, luns, &Cursor::avoided_luns);
    cursors.push_back(known == cursors_.end() ? Cursor{luns} : *known);
    select_obstructing_entries(state, conditions, cursors.back(), ids);
  }
  cursors_ = std::move(cursors);
  return previous_ids_ = std::move(ids);
}

void PurgePlanner::select_obstructing_entries(const State& state,
                                              const PurgeConditions& conditions,
                                              Cursor& cursor,
                                              std::vector<TrashId>& ids) {
  const UsableSpace space =
      compute_planned_space(state, conditions, cursor.avoided_luns);
  uint64_t excess_bytes = compute_excess_bytes(
      space.used_bytes + space.withheld_bytes, space.capacity_bytes);
  size_t row_count = 0;
  const auto subtract_entry = [&](TrashId id) {
    const InodeId inode_id = state.trash_entries.get_row(id).inode_id;
    const uint64_t byte_count =
        state.retained_inodes.find_row(inode_id) == nullptr
            ? 0
            : estimate_freed_bytes(state, inode_id, space.luns, row_count);
    excess_bytes -= std::min(excess_bytes, byte_count);
    return byte_count > 0;
  };
  const auto can_continue = [&] {
    return excess_bytes > 0 && ids.size() < kMaxPurgeCount &&
           ++row_count <= kMaxExaminedRowCount;
  };
  for (const TrashId id : ids) {
    if (!can_continue()) return;
    subtract_entry(id);
  }
  const auto& expiries = state.indexes.trash_expiries;
  bool has_found_entry = false;
  for (auto entry = expiries.lower_bound(cursor.position);
       entry != expiries.end(); ++entry) {
    if (!has_found_entry) cursor.position = *entry;
    if (!can_continue()) return;
    if (std::ranges::count(ids, entry->second) > 0 ||
        !subtract_entry(entry->second)) {
      continue;
    }
    ids.push_back(entry->second);
    has_found_entry = true;
  }
  // A skipped file can have been closed or moved since.
  if (!has_found_entry) cursor.position = {};
}

}  // namespace arenafs::metadata
