#pragma once

#include <optional>

#include "raft/application.h"
#include "raft/storage/snapshot_file.h"
#include "runtime/runtime.h"

namespace arenafs::raft {

// Creates a replica whose log starts after a given snapshot. The other replicas
// of its group copy that state, whether their directories are empty or of an
// earlier store epoch.
class ReplicaRestorer {
 public:
  ReplicaRestorer(Runtime& runtime, ReplicaOptions options);

  // Formats and locks the directory, with the errors of format_replica(), and
  // stores the snapshot. The replica does not use it before publish_snapshot().
  Task<Result<void>> write_snapshot(SnapshotSource& source,
                                    LogPosition position, bool force);
  // Requires a successful write_snapshot().
  Task<Result<void>> publish_snapshot();
  // Empties the directory, if write_snapshot() has formatted it.
  Task<Result<void>> discard_snapshot();

 private:
  Runtime& runtime_;
  const ReplicaOptions options_;
  Directory directory_;
  // Present once the directory is formatted and locked.
  std::optional<SnapshotFileWriter> writer_;
};

}  // namespace arenafs::raft
