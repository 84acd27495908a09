// Counts the hard links below a directory in steps, before it gets a quota.
//
// A preparation fills Indexes::extra_link_counts ahead of time, and no result
// depends on it. So snapshots omit it: SetQuota counts whatever remains. See
// journal/bug-unbounded-quota-set.md.
#pragma once

#include "metadata/context.h"
#include "metadata/directory_totals.h"

namespace arenafs::metadata {

// Whether a SetQuota of the inode would exceed one step.
bool needs_quota_preparation(const State& state, InodeId quota_id);
// Takes one step, if `quota_id` is a directory without a quota.
void prepare_quota(Context& context, InodeId quota_id);
// As index_quota_links(), and ends the directory's preparation.
void finish_quota_preparation(State& state, InodeId quota_id);
// Drops the preparations that have had no step for a minute.
void expire_quota_preparations(const Context& context);

// Must precede each transfer, and accompany each change of a file's bytes.
void invalidate_prepared_counts(State& state, const Transfer& transfer);
void invalidate_prepared_counts(State& state, InodeId file_id);

}  // namespace arenafs::metadata
