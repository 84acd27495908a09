// Decides which slices are worth rewriting, and validates their replacement.
#pragma once

#include "base/result.h"
#include "metadata/state.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Examines a bounded number of slices from `offset`, and stores in `plan` those
// to rewrite, at most about one extent of data. `plan.end_offset` is where to
// continue.
void plan_compaction(const State& state, InodeId inode_id, uint64_t offset,
                     proto::ExtentMap& plan);

// Succeeds if the file still maps each of `request.replaced_slices`, and the
// commit changes nothing but where those bytes are stored.
Result<void> check_compaction(const State& state, const proto::Commit& request);

}  // namespace arenafs::metadata
