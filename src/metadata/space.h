// Arenas, the free map and the ranges of grants. A byte moves from the free map
// to a grant, and from there to an extent or back to the free map.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <optional>

#include "base/result.h"
#include "metadata/context.h"
#include "protocol/admin.pb.h"

namespace arenafs::metadata {

// [address, address + size).
struct ArenaBounds {
  uint64_t address = 0;
  uint64_t size = 0;

  uint64_t get_last_address() const { return address + size - 1; }
};

// Returns the arena that contains `address`, if any.
std::optional<ArenaBounds> find_arena(const State& state, uint64_t address);
// Requires that an arena contains `address`.
ArenaBounds get_arena(const State& state, uint64_t address);

// Returns the ungranted arena of the LUN with the most free bytes, if any.
std::optional<GrantableArena> find_best_arena(const Context& context,
                                              LunId lun_id);

// Grants the largest free ranges of a result of find_best_arena() to the
// sender.
proto::Grant open_grant(Context& context, const GrantableArena& candidate);
// Opens a grant of the sender on the arena's entries in `granted_ranges`. The
// arena must have no grant and no entry in `grantable_arenas`.
proto::Grant insert_grant(Context& context, uint64_t arena_address);
// Requires an open grant.
void revoke_grant(Context& context, uint64_t arena_address);
// Returns the unused ranges of a revoked grant to the free map.
void close_grant(Context& context, uint64_t arena_address);
// Returns an existing grant with its unused ranges.
proto::Grant describe_grant(const State& state, uint64_t arena_address);
// Returns the addresses of the LUN's arenas whose grant is revoked.
IteratorRange<absl::btree_set<uint64_t>::const_iterator> get_revoked_arenas(
    const State& state, LunId lun_id);

// kStaleGrant unless the range is an unused part of an open grant of the
// sender.
Result<void> check_granted(const Context& context, uint64_t address,
                           uint64_t length);
// Adds `byte_count`, modulo 2^64, to the usage of the LUN and of the volume.
void add_used_bytes(State& state, LunId lun_id, uint64_t byte_count);
// Removes a range that passed check_granted() from its grant.
void consume_range(Context& context, uint64_t address, uint64_t length);
// Returns a consumed range to the free map.
void free_range(Context& context, uint64_t address, uint64_t length);

// By LUN id.
using LunSet = std::bitset<kMaxLunCount>;

// Ignores the ids that no LUN can have.
template <typename LunIdList>
LunSet make_lun_set(const LunIdList& lun_ids) {
  LunSet luns;
  for (const auto lun_id : lun_ids) {
    if (static_cast<size_t>(lun_id) < kMaxLunCount)
      luns.set(static_cast<size_t>(lun_id));
  }
  return luns;
}

// The LUNs that can take new data, and their space. Every decision about space
// starts from it.
struct UsableSpace {
  LunSet luns;
  uint64_t capacity_bytes = 0;
  // The footprints of their extents, also of those in the trash.
  uint64_t used_bytes = 0;
  // Outside extents, but in arenas that get no grant.
  uint64_t withheld_bytes = 0;
  // The footprints on the draining LUNs, which the others will have to take.
  uint64_t draining_bytes = 0;

  bool has_lun(LunId lun_id) const { return luns[to_integer(lun_id)]; }
  // What a writer can use now. It includes the unused parts of grants, and the
  // arenas that have never had one.
  uint64_t get_unused_bytes() const {
    return capacity_bytes -
           std::min(capacity_bytes, used_bytes + withheld_bytes);
  }
  // What the LUNs hold after the drains. It can exceed the capacity.
  uint64_t get_required_bytes() const {
    return used_bytes + withheld_bytes + draining_bytes;
  }
  // What remains unused after the drains.
  uint64_t get_spare_bytes() const {
    return capacity_bytes - std::min(capacity_bytes, get_required_bytes());
  }
};

// Omits the draining LUNs and `excluded_luns`.
UsableSpace compute_usable_space(const State& state,
                                 const LunSet& excluded_luns = {});

proto::Lun describe_lun(LunId lun_id, const LunRow& lun);
proto::Usage get_usage(const State& state);

}  // namespace arenafs::metadata
