#include "metadata_server/withheld_space.h"

namespace arenafs::metadata_server {

void end_fence_holds(LeaderTerm& term, Shortage shortage, Duration wait,
                     TimePoint now) {
  if (wait < term.timers.operation_timeout / 3) return;
  for (const auto& [generation, principal] : term.member_principals) {
    if (!term.fences.is_expired(generation, now)) continue;
    if (term.reclaim.is_waiting_for(generation) ||
        (shortage == Shortage::kArray &&
         !term.state.list_open_grants(generation).empty())) {
      term.fences.record_space_waiter(generation, now);
    }
  }
}

}  // namespace arenafs::metadata_server
