// Resolves the file handles of open_by_handle_at(2) and of an NFS server.
#pragma once

#include <string>

#include "fuse/request.h"

namespace arenafs::fuse {

// Answers a LOOKUP of "." or "..". The kernel sends the first for a handle
// whose node it has evicted, and the second to connect a directory to the root.
Task<Result<void>> look_up_handle(Request request, fuse_ino_t node,
                                  bool is_parent);

}  // namespace arenafs::fuse
