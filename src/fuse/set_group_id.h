#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// Call it before the caller of `request` changes the data of
// `node`. Linux then clears set-group-ID also without group execution, unless
// the caller is in the file's group. FUSE leaves that to the daemon.
// Fails without a change if a fence has ended `file`, the handle of the
// request.
Task<Result<void>> clear_foreign_set_group_id(Request request, fuse_ino_t node,
                                              const FileHandle* file = nullptr);

}  // namespace arenafs::fuse
