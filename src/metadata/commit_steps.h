// Commits whose data covers more slices than one command may erase.
//
// Each command applies a longer prefix of the data, in write order, and the
// sender repeats the commit until it is complete. Meanwhile the file is not
// compacted, so the extent in which a step has ended stays allocated. See
// journal/bug-unbounded-leader-work.md.
#pragma once

#include <optional>

#include "metadata/context.h"
#include "metadata/state.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

struct CommitStep {
  proto::Commit commit;
  // Zero for the last step. See WriteLeaseRow::partial_commit_length.
  uint64_t partial_commit_length = 0;
  // The request's extent with the last byte of the previous step.
  const proto::Extent* continued_extent = nullptr;
};

uint64_t get_partial_commit_length(const State& state, InodeId inode_id);

// Returns nothing if `request`, whose slices are valid, needs only one command.
std::optional<CommitStep> plan_commit_step(const Context& context,
                                           const InodeRow& inode,
                                           const proto::Commit& request);

}  // namespace arenafs::metadata
