#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// Fails if the caller changes an attribute of `inode_id` through a descriptor
// that a fence has ended. The kernel sends no handle with such a request, so
// the caller's system call names the descriptor. If that call is unknown, any
// fenced descriptor of the file in the caller's process counts. See
// journal/bug-fenced-handle-changes-attributes.md.
Task<Result<void>> reject_fenced_descriptor(Request request, InodeId inode_id);

}  // namespace arenafs::fuse
