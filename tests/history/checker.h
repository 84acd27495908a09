#pragma once

#include <vector>

#include "history/operation.h"

namespace arenafs::history {

struct GroupVerdict {
  // The records point into the checked history.
  std::vector<Violation> violations;
  // The search reached its limit. Its one violation is then only a suspicion.
  bool is_inconclusive = false;
  uint64_t visited_state_count = 0;
};

// Checks P1 to P4 on the history of one group, which starts empty.
GroupVerdict check_group(const GroupHistory& history,
                         uint64_t max_state_count = 5'000'000);

}  // namespace arenafs::history
