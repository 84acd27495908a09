#include "metadata/space.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "metadata/invariants/invariants.h"
#include "protocol/extent_format.h"

namespace arenafs::metadata {
namespace {

enum class Usage { kFree, kGranted, kExtent };

// clang-tidy 14 mistakes the 0 in a defaulted <=> for a null pointer.
// NOLINTBEGIN(modernize-use-nullptr)

struct Segment {
  uint64_t address = 0;
  uint64_t length = 0;
  Usage usage = Usage::kFree;

  auto operator<=>(const Segment&) const = default;
};

// NOLINTEND(modernize-use-nullptr)

std::vector<Segment> list_segments(const State& state, ArenaBounds arena) {
  const uint64_t first = arena.address;
  const uint64_t last = arena.get_last_address();
  std::vector<Segment> segments;
  for (const auto& [address, length] :
       state.free_ranges.get_range(first, last)) {
    segments.push_back({address, length, Usage::kFree});
  }
  for (const auto& [address, length] :
       state.granted_ranges.get_range(first, last)) {
    segments.push_back({address, length, Usage::kGranted});
  }
  for (const auto& [address, extent] : state.extents.get_range(first, last)) {
    segments.push_back(
        {address, get_footprint(extent.data_length), Usage::kExtent});
  }
  std::sort(segments.begin(), segments.end());
  return segments;
}

// Checks that the segments tile the arena, and returns their number.
size_t check_arena(const State& state, ArenaBounds arena, const ArenaRow& row,
                   Violations& violations) {
  const bool has_grant = state.grants.find_row(arena.address) != nullptr;
  const std::vector<Segment> segments = list_segments(state, arena);
  uint64_t end = arena.address;
  uint64_t free_bytes = 0;
  Usage previous_usage = Usage::kExtent;
  for (const auto& [address, length, usage] : segments) {
    violations.expect_true(address >= end, "ranges overlap at address={}",
                           address);
    violations.expect_harmless(address <= end, "space is leaked at address={}",
                               end);
    violations.expect_true(
        length > 0 && length % kBlockSize == 0 &&
            (usage == Usage::kExtent || usage != previous_usage),
        "range at address={} is empty, unaligned or not maximal", address);
    violations.expect_true(usage != Usage::kGranted || has_grant,
                           "granted range at address={} has no grant", address);
    if (usage != Usage::kExtent) free_bytes += length;
    end = std::max(end, address + length);
    previous_usage = usage;
  }
  violations.expect_true(end <= arena.address + arena.size,
                         "the ranges of the arena at address={} end at {}",
                         arena.address, end);
  violations.expect_harmless(end >= arena.address + arena.size,
                             "space is leaked at address={}", end);
  violations.expect_harmless(
      row.free_bytes == free_bytes,
      "arena at address={} has free_bytes={}, expected {}", arena.address,
      row.free_bytes, free_bytes);
  return segments.size();
}

void check_totals(const State& state, Violations& violations) {
  uint64_t capacity_bytes = 0;
  uint64_t touched_arena_count = 0;
  uint64_t used_bytes = 0;
  std::vector<uint64_t> lun_used_bytes(kMaxLunCount);
  for (const auto& [address, extent] : state.extents.get_rows()) {
    const uint64_t footprint = get_footprint(extent.data_length);
    used_bytes += footprint;
    lun_used_bytes[to_integer(get_lun_id(address))] += footprint;
  }
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    capacity_bytes += lun.arena_size * lun.arena_count;
    touched_arena_count += lun.touched_arena_count;
    const uint64_t expected_bytes =
        lun_used_bytes[to_integer(lun_id) % kMaxLunCount];
    violations.expect_harmless(lun.used_bytes == expected_bytes,
                               "lun_id={} has used_bytes={}, expected {}",
                               lun_id, lun.used_bytes, expected_bytes);
  }
  const Globals& globals = state.globals;
  violations.expect_harmless(globals.capacity_bytes == capacity_bytes,
                             "capacity_bytes={}, expected {}",
                             globals.capacity_bytes, capacity_bytes);
  violations.expect_harmless(globals.used_bytes == used_bytes,
                             "used_bytes={}, expected {}", globals.used_bytes,
                             used_bytes);
  violations.expect_true(state.arenas.get_rows().size() == touched_arena_count,
                         "{} arenas have a row, expected {}",
                         state.arenas.get_rows().size(), touched_arena_count);
}

bool is_touched(const State& state, uint64_t address) {
  const LunRow& lun = state.luns.get_row(get_lun_id(address));
  return get_lun_offset(address) <
         lun.first_arena_offset + lun.touched_arena_count * lun.arena_size;
}

}  // namespace

void check_space(const State& state, Violations& violations) {
  size_t stray_count = state.free_ranges.get_rows().size() +
                       state.granted_ranges.get_rows().size() +
                       state.extents.get_rows().size();
  for (const auto& [address, row] : state.arenas.get_rows()) {
    const std::optional<ArenaBounds> arena = find_arena(state, address);
    if (violations.expect_true(
            arena && arena->address == address && is_touched(state, address),
            "address={} does not start a touched arena", address)) {
      stray_count -= check_arena(state, *arena, row, violations);
    }
  }
  violations.expect_true(stray_count == 0,
                         "{} extents or ranges lie outside the touched arenas",
                         stray_count);
  check_totals(state, violations);
}

}  // namespace arenafs::metadata
