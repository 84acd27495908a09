// Keeps the kernel's rollback of a failed write from erasing data. See
// truncation_filter.h.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// Call it for each GETXATTR of security.capability.
Task<Result<void>> prepare_truncation(Request request, fuse_ino_t node);

enum class TruncationAction {
  kApply,
  // It can be the rollback of a failed write, and the file had the requested
  // size during the call.
  kSkip,
  // The same, but the file can still have that size. The truncation then sets
  // the times.
  kApplyIfSameSize,
};

// Fails for a possible rollback to a size that the file may not have had during
// the call.
Task<Result<TruncationAction>> check_truncation(Request request,
                                                InodeId inode_id, uint64_t size,
                                                const fuse_file_info& info);

}  // namespace arenafs::fuse
