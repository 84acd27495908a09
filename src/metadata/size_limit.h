// Keeps the state within the memory of a replica. The leader puts the limit in
// each command, so every replica refuses the same mutations.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/result.h"
#include "metadata/context.h"
#include "metadata/directory_snapshots/copy_estimate.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Estimates the memory of the tables. Equal states have equal sizes.
uint64_t compute_state_size(const State& state);
// The same, with the sizes that rows had under the rules of the command.
uint64_t compute_state_size(const Context& context);

// Returns kNoSpace if `mutation` can add rows and the state has reached the
// command's limit. Commits and locks continue up to 9/8 of it, so that open
// files can be closed. Removals, truncations and renames add rows only for a
// snapshot that contains what they change.
Result<void> check_state_size(const Context& context,
                              const proto::Mutation& mutation);

// Returns kNoSpace if snapshots need copies of the rows that `add_changes`
// names, and the state has reached the limit or would exceed 9/8 of it.
Result<void> check_snapshot_copies(
    const Context& context, absl::FunctionRef<void(CopyEstimate&)> add_changes);

// The same for the erasure of a deleted inode.
Result<void> check_erasure_copies(const Context& context, InodeId inode_id);

}  // namespace arenafs::metadata
