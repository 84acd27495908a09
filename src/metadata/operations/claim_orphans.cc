// The validation that makes repair safe, however old the scrubber's scan is.
#include <iterator>

#include "base/counter.h"
#include "base/range_set.h"
#include "metadata/backup_arenas.h"
#include "metadata/extent_map.h"
#include "metadata/lun_removal.h"
#include "metadata/operations/operations.h"
#include "metadata/space.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

using Request = proto::ScrubMutation::ClaimOrphans;

// Returns the arena of the ranges if they are well formed.
Result<ArenaBounds> check_ranges(const Context& context,
                                 const Request& request) {
  const State& state = context.state;
  const std::optional<ArenaBounds> arena =
      request.ranges().empty() ? std::nullopt
                               : find_arena(state, request.ranges(0).address());
  if (!arena ||
      (context.rules_version == 0 &&
       state.arenas.find_row(arena->address) == nullptr) ||
      request.ranges_size() > kMaxGrantRangeCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected 1 to {} ranges in one arena",
                      kMaxGrantRangeCount);
  }
  const uint64_t arena_end = arena->address + arena->size;
  uint64_t previous_end = 0;
  for (const proto::Range& range : request.ranges()) {
    if (range.address() <= previous_end || range.address() >= arena_end ||
        range.length() == 0 || range.length() > arena_end - range.address() ||
        (range.address() | range.length()) % kBlockSize != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "address={:#x} length={} is empty, unaligned, out of "
                        "order or outside the arena",
                        range.address(), range.length());
    }
    previous_end = range.address() + range.length();
  }
  return *arena;
}

// Whether a slice references an extent that starts in the range, or an extent
// contains `address` without starting there.
bool is_referenced(const State& state, uint64_t address, uint64_t length) {
  if (has_extent_owner(state, address, length)) return true;
  const auto next = state.extents.get_rows().lower_bound(address);
  if (next == state.extents.get_rows().begin()) return false;
  const auto& [start, extent] = *std::prev(next);
  return start + get_footprint(extent.data_length) > address;
}

Result<void> check_orphaned(const State& state, ArenaBounds arena,
                            const Request& request) {
  const ArenaRow* row = state.arenas.find_row(arena.address);
  if (row == nullptr || state.grants.find_row(arena.address) != nullptr ||
      row->last_grant_epoch != GrantEpoch{request.arena_epoch()}) {
    COUNT_EVENT("metadata.stale_repair_refused");
    return make_error(ErrorCode::kFailedPrecondition,
                      "the arena at address={:#x} has a grant, or has had one "
                      "since arena_epoch={}",
                      arena.address, request.arena_epoch());
  }
  for (const proto::Range& range : request.ranges()) {
    if (is_referenced(state, range.address(), range.length())) {
      COUNT_EVENT("metadata.referenced_repair_refused");
      return make_error(ErrorCode::kFailedPrecondition,
                        "address={:#x} length={} is referenced",
                        range.address(), range.length());
    }
  }
  return {};
}

// Erases the extents without slices that start in the ranges, and recomputes
// the free bytes of the arena.
void recover_leaked_space(State& state, ArenaBounds arena,
                          const Request& request) {
  COUNT_EVENT("metadata.leaked_space_recovered");
  for (const proto::Range& range : request.ranges()) {
    const uint64_t last_address = range.address() + range.length() - 1;
    state.extents.erase_range(range.address(), last_address);
    state.findings.erase_range({range.address(), 0},
                               {last_address, UINT32_MAX});
  }
  uint64_t free_bytes = arena.size;
  for (const auto& [address, extent] :
       state.extents.get_range(arena.address, arena.get_last_address())) {
    free_bytes -= get_footprint(extent.data_length);
  }
  ArenaRow& row = state.arenas.edit_row(arena.address);
  add_used_bytes(state, get_lun_id(arena.address), row.free_bytes - free_bytes);
  row.free_bytes = free_bytes;
}

// Moves the ranges from the free map to `granted_ranges`. Returns whether all
// of them were in the free map.
bool move_ranges(State& state, ArenaBounds arena, const Request& request) {
  RangeSet free_ranges;
  for (const auto& [address, length] :
       state.free_ranges.get_range(arena.address, arena.get_last_address())) {
    free_ranges.insert(address, length);
  }
  bool were_all_free = true;
  for (const proto::Range& range : request.ranges()) {
    were_all_free &= free_ranges.contains(range.address(), range.length());
    free_ranges.erase(range.address(), range.length());
    state.granted_ranges.put_row(range.address(), range.length());
  }
  state.free_ranges.erase_range(arena.address, arena.get_last_address());
  for (const auto& [start, end] : free_ranges.get_ranges()) {
    state.free_ranges.put_row(start, end - start);
  }
  return were_all_free;
}

// Gives a row to the LUN's untouched arenas up to `arena`. They can hold data
// from after a restored backup.
void touch_arenas(State& state, ArenaBounds arena) {
  const LunId lun_id = get_lun_id(arena.address);
  while (state.arenas.find_row(arena.address) == nullptr) {
    LunRow& lun = state.luns.edit_row(lun_id);
    const uint64_t address =
        make_address(lun_id, lun.first_arena_offset +
                                 lun.touched_arena_count++ * lun.arena_size);
    state.arenas.put_row(address, {arena.size});
    state.free_ranges.put_row(address, arena.size);
    index_grantable_arena(state, state.indexes, address);
  }
}

}  // namespace

MutationOutcome apply_claim_orphans(Context& context, const Request& request) {
  State& state = context.state;
  ASSIGN_OR_RETURN(const ArenaBounds arena, check_ranges(context, request));
  if (is_draining(state, arena.address)) {
    return make_error(ErrorCode::kFailedPrecondition, "LUN {} is being removed",
                      get_lun_id(arena.address));
  }
  if (is_backup_arena(state, arena.address)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a backup refers to the arena at address={:#x}",
                      arena.address);
  }
  // An untouched arena has had no grant, and nothing references it.
  if (request.arena_epoch() == 0) touch_arenas(state, arena);
  RETURN_IF_ERROR(check_orphaned(state, arena, request));

  state.indexes.grantable_arenas.erase(
      {get_lun_id(arena.address),
       state.arenas.get_row(arena.address).free_bytes, arena.address});
  if (!move_ranges(state, arena, request)) {
    recover_leaked_space(state, arena, request);
  }
  proto::MutationResult result;
  *result.mutable_grant() = insert_grant(context, arena.address);
  return result;
}

}  // namespace arenafs::metadata
