// The depth of the tree, which multiplies the cost of most commands. See
// journal/request-budgets.md.
#pragma once

#include "metadata/context.h"
#include "metadata/directory_totals.h"

namespace arenafs::metadata {

// The root has depth zero. A path of PATH_MAX bytes reaches half of this.
inline constexpr uint64_t kMaxDirectoryDepth = 4096;

// Requires a directory that has not been removed.
uint64_t compute_depth(const State& state, InodeId directory_id);

// kNameTooLong if `transfer` increases the depth of a directory to above
// kMaxDirectoryDepth. Before rules_version 8, a tree could be deeper.
Result<void> check_depth(const Context& context, const Transfer& transfer);

// Updates Indexes::subdirectory_heights for a directory's `transfer`.
void transfer_height(State& state, const Transfer& transfer);
// Builds that index. Accepts inconsistent tables.
void index_heights(const State& state, Indexes& indexes);

}  // namespace arenafs::metadata
