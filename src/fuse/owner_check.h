// Repeats the checks that the kernel makes against a cached owner.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// These apply `update` to `node` if, at that instant, the inode's
// permissions allow it to the caller of `request`.
Task<Result<proto::Attributes>> apply_owner_update(Request request,
                                                   fuse_ino_t node,
                                                   proto::SetAttributes update);
Task<Result<void>> apply_owner_update(Request request, fuse_ino_t node,
                                      proto::SetExtendedAttribute update);

}  // namespace arenafs::fuse
