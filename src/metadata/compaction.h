// Decides which slices are worth rewriting, and validates their replacement.
#pragma once

#include "base/result.h"
#include "metadata/context.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Examines a bounded number of slices from `offset`, and stores in `plan` those
// to rewrite: at most one extent of data, and half of the free space. It omits
// shared extents. While less than 5% of the array is free, it also omits the
// extents that the rewrite would not free. `plan.end_offset` is where to
// continue.
void plan_compaction(const State& state, InodeId inode_id, uint64_t offset,
                     proto::ExtentMap& plan);

// Returns the commit that applies the compaction `request` to the slices that
// the file still maps, and adds the indexes of the others to `result`.
// kInvalidArgument if `request` changes more than where bytes are stored.
Result<proto::Commit> resolve_compaction(const Context& context,
                                         const proto::Commit& request,
                                         proto::MutationResult& result);

}  // namespace arenafs::metadata
