// Repeats the checks that the kernel makes against a cached owner.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// These apply `update` to `node` if, at that instant, the inode's owner and
// group permit it to the caller of `request`.
Task<Result<proto::Attributes>> apply_owner_update(Request request,
                                                   fuse_ino_t node,
                                                   proto::SetAttributes update);
Task<Result<void>> apply_owner_update(Request request, fuse_ino_t node,
                                      proto::SetExtendedAttribute update);

// Returns kAccessDenied unless the caller of `request` has `access`, a
// combination of R_OK and W_OK.
Task<Result<void>> check_access(Request request,
                                const proto::Attributes& attributes,
                                uint32_t access);

}  // namespace arenafs::fuse
