#pragma once

#include <optional>

#include "fuse/file_system.h"

namespace arenafs::fuse {

// The kernel sends the same GETATTR for stat(2) and for a permission check, and
// each create in a hot directory makes two checks. Returns attributes that
// suffice for the system call of `thread_id`, if they save a query. Only their
// permissions are current. See journal/mutation-latency.md.
Task<std::optional<proto::Attributes>> find_attributes_for_check(
    FileSystem& file_system, InodeId inode_id, pid_t thread_id);

// The same for a LOOKUP of a hot directory, which each path walk through it
// sends. The name is leased.
Task<std::optional<proto::Attributes>> find_attributes_for_walk(
    FileSystem& file_system, const NodeTable::Location& location,
    pid_t thread_id);

}  // namespace arenafs::fuse
