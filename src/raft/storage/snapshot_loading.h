#pragma once

#include "raft/application.h"
#include "raft/storage/snapshot_file.h"
#include "runtime/runtime.h"

namespace arenafs::raft {

// Adds `chunk` and the remaining chunks of `reader` to `sink`, and decodes them
// on several threads. Then runs its checks. After a success, `chunk` is the one
// without data.
Task<Result<void>> load_chunks(Runtime& runtime, SnapshotFileReader& reader,
                               wire::SnapshotChunk& chunk, SnapshotSink& sink);

}  // namespace arenafs::raft
