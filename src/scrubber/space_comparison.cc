#include "scrubber/space_comparison.h"

#include <algorithm>

#include "metadata/backup_arenas.h"
#include "metadata/extent_map.h"
#include "metadata/space.h"
#include "protocol/extent_format.h"

namespace arenafs::scrubber {
namespace {

RangeSet intersect_ranges(const RangeSet& small_set,
                          const RangeSet& large_set) {
  RangeSet intersection;
  const auto& large_ranges = large_set.get_ranges();
  for (const auto& [start, end] : small_set.get_ranges()) {
    auto range = large_ranges.upper_bound(start);
    if (range != large_ranges.begin()) --range;
    for (; range != large_ranges.end() && range->first < end; ++range) {
      const uint64_t common_start = std::max(start, range->first);
      const uint64_t common_end = std::min(end, range->second);
      if (common_start < common_end) {
        intersection.insert(common_start, common_end - common_start);
      }
    }
  }
  return intersection;
}

RangeSet find_unreferenced_ranges(const metadata::State& state,
                                  metadata::ArenaBounds arena) {
  RangeSet ranges;
  ranges.insert(arena.address, arena.size);
  for (const auto& [address, extent] :
       state.extents.get_range(arena.address, arena.get_last_address())) {
    if (metadata::has_extent_owner(state, address, /*length=*/1)) {
      ranges.erase(address, get_footprint(extent.data_length));
    }
  }
  return ranges;
}

// A restore leaves the data of later files in arenas that it knows as
// untouched.
void add_untouched_arenas(const metadata::State& state,
                          const RangeSet& written_ranges,
                          std::vector<ArenaOrphans>& arenas) {
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    for (uint64_t index = lun.touched_arena_count; index < lun.arena_count;
         ++index) {
      RangeSet arena;
      arena.insert(
          make_address(lun_id, lun.first_arena_offset + index * lun.arena_size),
          lun.arena_size);
      RangeSet ranges = intersect_ranges(arena, written_ranges);
      if (!ranges.empty()) {
        arenas.push_back({.written_ranges = std::move(ranges)});
      }
    }
  }
}

}  // namespace

std::vector<ArenaOrphans> find_orphans(const metadata::State& state,
                                       const RangeSet& written_ranges) {
  std::vector<ArenaOrphans> arenas;
  for (const auto& [arena_address, row] : state.arenas.get_rows()) {
    const auto arena = metadata::find_arena(state, arena_address);
    if (!arena || state.grants.find_row(arena_address) != nullptr ||
        metadata::is_backup_arena(state, arena_address)) {
      continue;
    }
    ArenaOrphans orphans{.epoch = row.last_grant_epoch};
    RangeSet ranges = find_unreferenced_ranges(state, *arena);
    orphans.written_ranges = intersect_ranges(ranges, written_ranges);
    for (const auto& [address, length] : state.free_ranges.get_range(
             arena->address, arena->get_last_address())) {
      ranges.erase(address, length);
    }
    orphans.leaked_ranges = std::move(ranges);
    if (!orphans.written_ranges.empty() || !orphans.leaked_ranges.empty()) {
      arenas.push_back(std::move(orphans));
    }
  }
  add_untouched_arenas(state, written_ranges, arenas);
  std::ranges::stable_sort(arenas, {}, &ArenaOrphans::epoch);
  return arenas;
}

std::vector<proto::Extent> find_unwritten_extents(
    const metadata::State& state, LunId lun_id, const RangeSet& written_ranges,
    size_t max_count) {
  std::vector<proto::Extent> extents;
  for (const auto& [address, row] :
       state.extents.get_range(make_address(lun_id, 0),
                               make_address(lun_id, kLunOffsetLimit - 1))) {
    if (extents.size() == max_count) break;
    if (!written_ranges.contains(address, get_footprint(row.data_length))) {
      metadata::store_extent(address, row, extents.emplace_back());
    }
  }
  return extents;
}

}  // namespace arenafs::scrubber
