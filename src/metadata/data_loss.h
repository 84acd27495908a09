// The mark of a file that lacks data which a member had accepted. It keeps
// every member from publishing the file, until a write or a truncation clears
// it. See "Dropped data" in docs/promises.md.
#pragma once

#include "base/result.h"
#include "metadata/context.h"

namespace arenafs::metadata {

// Follows a write or a truncation of the regular file `inode`. Clears the mark,
// and sets the write version.
void record_write(const Context& context, InodeId inode_id, InodeRow& inode);

// Fails with the cause of the loss, kNoSpace or else kStaleWriteLease, if the
// inode must not get a new name. Once its writer is notified, that applies only
// if it `replaces_file`.
Result<void> check_publication(Context& context, InodeId inode_id,
                               bool replaces_file);

}  // namespace arenafs::metadata
