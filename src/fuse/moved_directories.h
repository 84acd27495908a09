// Keeps requests consistent while the kernel has a directory at a location from
// which another mount has moved it.
#pragma once

#include <array>

#include "fuse/call_phase.h"
#include "fuse/request.h"

namespace arenafs::fuse {

// Call it in each GETATTR of a directory, which the kernel sends before it uses
// a name or ".." in it. Completes when the moves that such a step depends on
// are done. `version` is the directory's current data version, or zero.
// kStaleInode if the directory itself cannot be moved in time. Returns whether
// the kernel may cache the directory's attributes.
Task<Result<bool>> wait_for_moves(Request request, fuse_ino_t directory,
                                  uint64_t version);

// The entry that answers a LOOKUP.
struct FoundEntry {
  Result<proto::Attributes> attributes;
  // If not zero, the reply must name this node and have no timeout, because
  // the store can have another inode at the location.
  fuse_ino_t retained_node = 0;
};

// Resolves `location`. If a directory has left it during the caller's system
// call, returns that directory: the kernel would detach the mounts in it after
// any other reply.
Task<FoundEntry> find_entry(Request request, NodeTable::Location location);

// Records in NodeTable the node for a reply with the directory `directory_id`
// at `location`. Returns whether that reply may have a timeout.
Task<Result<bool>> choose_directory_node(Request request,
                                         NodeTable::Location location,
                                         InodeId directory_id);

// What the kernel has looked up for a removal or a rename.
struct LookedUpDirectories {
  // The name that the call removes or replaces, and the source of a rename.
  NodeTable::Location location;
  std::string source_name;
  // Zero for a name that was no directory.
  std::array<fuse_ino_t, 2> nodes{};
};

// Returns the result of `mutation`. After ENOENT, the kernel detaches the
// mounts below the directories. If one still exists, the first such result is
// therefore kStaleInode, on which the kernel repeats the call after the move.
Task<Result<void>> protect_mounts(Request request,
                                  const LookedUpDirectories& directories,
                                  Task<Result<void>> mutation);

// Returns nothing but defaults if the daemon cannot read the caller's stack.
Task<CallPhase> read_call_phase(Request request);

}  // namespace arenafs::fuse
