// A block server that was attested to be off may only be paused, and hold an
// admitted write. That write lies in an arena that had a grant when the LUN
// moved, so these arenas get no new grant until the server has drained.
#pragma once

#include <cstdint>
#include <optional>

#include "metadata/space.h"

namespace arenafs::metadata {

// In place of an incarnation: all of the LUN's `unfenced_writers`.
inline constexpr uint64_t kUnfencedWriters = kMaxUint64 - 1;

// Withholds each arena of the LUN that has a grant, open or revoked.
void quarantine_granted_arenas(Context& context, LunId lun_id,
                               uint64_t incarnation);

// Whether an arena is withheld for `incarnation` alone.
bool has_quarantined_arena(const State& state, LunId lun_id,
                           uint64_t incarnation);

// Returns the arenas that are withheld for `incarnation` alone to use, or all
// of the LUN without one.
void reuse_quarantined_arenas(Context& context, LunId lun_id,
                              std::optional<uint64_t> incarnation);

// Returns the free bytes of the withheld arenas of `luns` that have no grant,
// and that Indexes::backup_arena_bytes omits.
uint64_t count_quarantined_bytes(const State& state, const LunSet& luns);

}  // namespace arenafs::metadata
