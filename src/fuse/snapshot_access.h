#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// Call it for a GETATTR of `inode`, which is in a snapshot. Gives kReadOnly if
// that request is the permission check of an access(2) with W_OK, which the
// kernel would decide by the mode.
Task<Result<void>> reject_write_test(Request request,
                                     const proto::Attributes& inode);

}  // namespace arenafs::fuse
