// A writer releases its write lease at its first fsync and at a handover. This
// table lists such files until they are closed, so that a restore can report
// every file that was being written.
#pragma once

#include "metadata/context.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Applies `is_file_open` and `is_close_report` of a successful commit.
void update_open_writer(Context& context, const proto::Commit& commit);
void apply_close_report(Context& context, InodeId inode_id, LeaseEpoch epoch);
// Records a failed close of each listed file whose writer holds no lease on it.
void report_open_writers(Context& context, std::string_view cause);

}  // namespace arenafs::metadata
