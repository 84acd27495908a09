// Moves the extents of a draining LUN to the others.
#pragma once

#include <cstdint>
#include <functional>

#include "client/client.h"

namespace arenafs {

struct MoveSummary {
  uint64_t moved_bytes = 0;
  // Extents with unreadable blocks that somebody needs. Each gets findings.
  uint64_t damaged_count = 0;
  // Extents that no free range of the other LUNs can take.
  uint64_t unplaced_count = 0;
};

// Visits each extent once. It is verified when it is read, and its copy is read
// back before the store refers to it. An extent whose move fails for a
// transient reason stays, for a later call. `wait_for_turn` precedes each move,
// and receives its size. kTimeout if a step takes longer than `timeout` or
// operation_timeout.
Task<Result<void>> move_lun_extents(
    Client& client, LunId lun_id, Duration timeout,
    std::function<Task<void>(uint64_t)> wait_for_turn, MoveSummary& summary);

}  // namespace arenafs
