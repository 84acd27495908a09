// Tells the deletions of one removal from earlier ones, and from the temporary
// files of programs. See "What a restore omits" in docs/trash.md.
#pragma once

#include "metadata/directories.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Must directly follow record_deletion() for `request`, which removes `slot`.
void classify_removal(Context& context, const EntrySlot& slot,
                      const proto::Remove& request);
// Must directly follow a record_truncation() that has added an entry.
void classify_truncation(Context& context);

// Whether the parent of the entry was removed, and lacked it when that removal
// began.
bool precedes_removal(const State& state, TrashId id, const TrashRow& row);

// Whether the directory that was restored from `row` is live or in the trash.
// The entries below `row` then have that directory's path.
bool has_restored_directory(const State& state, const TrashRow& row);

}  // namespace arenafs::metadata
