#pragma once

#include <string>
#include <vector>

#include "metadata/snapshot.h"
#include "scrubber/cluster_access.h"

namespace arenafs::scrubber {

// The metadata at one log index, as the replicas hold it.
struct Checkpoint {
  struct Replica {
    std::string name;
    Result<uint64_t> digest;
  };

  uint64_t log_index = 0;
  // In the order of the configuration. A majority has a digest.
  std::vector<Replica> replicas;
  // Has received every chunk of one replica, a follower if possible.
  std::unique_ptr<metadata::SnapshotLoader> loader;
};

// Opens a checkpoint on every replica, and reads it while they keep serving.
Task<Result<Checkpoint>> fetch_checkpoint(ClusterAccess& access);

}  // namespace arenafs::scrubber
