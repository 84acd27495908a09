// Keeps the state within the memory of a replica. The leader puts the limit in
// each command, so every replica refuses the same mutations.
#pragma once

#include "base/result.h"
#include "metadata/context.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Estimates the memory of the tables. Equal states have equal sizes.
uint64_t compute_state_size(const State& state);

// Returns kNoSpace if `mutation` can add rows and the state has reached the
// command's limit. Commits and locks continue up to 9/8 of it, so that open
// files can be closed. Removals, truncations and renames always pass.
Result<void> check_state_size(const Context& context,
                              const proto::Mutation& mutation);

}  // namespace arenafs::metadata
