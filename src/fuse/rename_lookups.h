// Keeps the kernel from skipping a rename.
//
// The kernel looks up the source and then the target, and returns success
// without a request if both are one node. That is right only for hard links. If
// another mount has renamed the file between the lookups, the second one must
// return another node. See journal/bug-rename-succeeds-twice.md.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// What the reply to a LOOKUP names.
enum class LookupReply {
  kNode,
  // An alias of the inode, without a timeout.
  kAlias,
  // Nothing. The caller renames a name that has changed since its lookup, so
  // the store has to decide, also with RENAME_NOREPLACE.
  kAbsent,
};

bool is_kernel_thread(pid_t thread_id);

// Returns the value for LookupTracker::Lookup::change_time.
uint64_t encode_change_time(const proto::Attributes& file);

// Call it when `location` has resolved to `file`. A directory gets no kAlias.
Task<LookupReply> choose_lookup_reply(Request request,
                                      const NodeTable::Location& location,
                                      const proto::Attributes& file);
// Call it for a reply of type kNode.
void record_file_lookup(Request request, const NodeTable::Location& location,
                        InodeId inode_id);
// Call it for a request whose caller holds the lock of `directory` exclusively,
// which proves that no other rename is in progress there.
void record_exclusive_lock(FileSystem& file_system, fuse_ino_t directory);

// An alias of a file has its own pages and size in the kernel, so it must not
// be opened or resized. Returns kStaleInode for one, on which the kernel looks
// up again and gets the file's node.
Task<Result<void>> reject_file_alias(FileSystem& file_system, fuse_ino_t node);

}  // namespace arenafs::fuse
