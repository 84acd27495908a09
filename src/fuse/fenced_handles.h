#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// Fails if the caller changes an attribute of `inode_id` through a descriptor
// that a fence has ended. The kernel sends no handle with such a request, so
// the caller's system call and the openers of the inode's handles decide.
// See journal/bug-fenced-handle-changes-attributes.md.
Task<Result<void>> reject_fenced_descriptor(Request request, InodeId inode_id);

}  // namespace arenafs::fuse
