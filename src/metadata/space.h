// Arenas, the free map and the ranges of grants. A byte moves from the free map
// to a grant, and from there to an extent or back to the free map.
#pragma once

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

proto::Lun describe_lun(LunId lun_id, const LunRow& lun);
proto::Usage get_usage(const State& state);

}  // namespace arenafs::metadata
