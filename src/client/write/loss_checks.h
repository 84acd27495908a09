// What the calls on a file return after this client has dropped accepted data
// of it. See "Dropped data" in docs/promises.md.
#pragma once

#include "client/components.h"

namespace arenafs {

// Returns the cause if data was dropped while `handle` was open.
Result<void> check_handle_intact(const FileHandle& handle);
// The same if `handle` is writable. Call it for each result that depends on the
// contents, from which the handle's own writes can be missing.
Result<void> check_own_writes(const FileHandle& handle);

// Records that a write or an fsync through `handle` returns `error` to its
// program. Returns whether that is the report of a loss.
bool record_returned_error(ClientComponents& client, const FileHandle& handle,
                           const Error& error);

// Completes an fsync(2) through `handle`, after the commit.
Task<Result<void>> check_synced_file(ClientComponents& client,
                                     Operation operation, FileHandle& handle);

// Commits the pending writes of a file that is about to get a new name. Fails
// if its writer does not know of a loss. Otherwise returns the cause of a known
// loss, after which the file must not replace another one.
Task<Result<std::optional<Error>>> prepare_publication(ClientComponents& client,
                                                       Operation& operation,
                                                       InodeId inode_id);

// Fails if a truncation to `size` would keep a part of the file that lacks
// data: once through each `handle` that was open at the loss, and otherwise
// while such a handle has not returned it. `handle` can be null.
Task<Result<void>> check_truncation(ClientComponents& client,
                                    Operation operation, InodeId inode_id,
                                    uint64_t size, FileHandle* handle);

}  // namespace arenafs
