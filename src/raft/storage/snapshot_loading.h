#pragma once

#include "raft/application.h"
#include "raft/storage/snapshot_file.h"
#include "runtime/runtime.h"

namespace arenafs::raft {

// Adds all chunks of `reader`, which has read its first, to `sink`. It verifies
// and decodes them on several threads. Then runs the sink's checks. Returns the
// size of the snapshot, and sets `last_chunk` to the one without data.
Task<Result<uint64_t>> load_chunks(Runtime& runtime, SnapshotFileReader& reader,
                                   wire::SnapshotChunk& last_chunk,
                                   SnapshotSink& sink);

}  // namespace arenafs::raft
