#pragma once

#include <google/protobuf/message_lite.h>

#include <set>

#include "fuse/request.h"

namespace arenafs::fuse {

// Whether one of `thread_ids` belongs to the process of `caller_id`.
bool contains_caller(const std::set<pid_t>& thread_ids, pid_t caller_id);

// Fails if the caller changes an attribute of `inode_id` through a descriptor
// that a fence has ended. The kernel sends no handle with such a request, so
// the caller's system call and the openers of the inode's handles decide. If
// they cannot, only the kernel's retry of `update` after kStaleInode passes.
// See journal/bug-fenced-handle-changes-attributes.md.
Task<Result<void>> reject_fenced_descriptor(
    Request request, InodeId inode_id,
    const google::protobuf::MessageLite& update);

// Call it for each LOOKUP that finds a file.
void record_path_access(Request request, InodeId inode_id);

}  // namespace arenafs::fuse
