// Keeps the kernel's rollback of a failed write from erasing data. See
// truncation_filter.h.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// Call it for each GETXATTR of security.capability.
Task<Result<void>> prepare_truncation(Request request, fuse_ino_t node);

// Returns false if the truncation can be the rollback of a failed write, and
// the file had `size` during the call. Fails for any other possible rollback.
Task<Result<bool>> check_truncation(Request request, InodeId inode_id,
                                    uint64_t size, const fuse_file_info& info);

}  // namespace arenafs::fuse
