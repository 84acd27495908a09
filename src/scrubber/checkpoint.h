#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "scrubber/cluster_access.h"

namespace arenafs::scrubber {

// The metadata at one log index, as the replicas hold it.
struct Checkpoint {
  struct Replica {
    std::string name;
    Result<uint64_t> digest;
    std::string address;
  };

  uint64_t log_index = 0;
  // In the order of the configuration. A majority of the voters has a digest.
  std::vector<Replica> replicas;
  // The replica that sent the chunks, a follower if possible. It has a digest.
  size_t source_index = 0;
  // These count in no majority.
  std::set<std::string> learner_names;

  // Returns whether `predicate` holds for more than half of the voters.
  bool has_majority(const std::function<bool(const Replica&)>& predicate) const;
};

// Receives the chunks of a metadata::SnapshotReader, one at a time.
using ChunkConsumer = std::function<Task<Result<void>>(std::string chunk)>;

// Opens a checkpoint on every replica, and returns its log index.
Task<Result<uint64_t>> open_checkpoint(ClusterAccess& access, bool is_backup);

// Reads and closes an open checkpoint while the replicas keep serving.
// `consume_chunk` must outlive the task. After a source has failed, the next
// call prefers another.
Task<Result<Checkpoint>> read_checkpoint(ClusterAccess& access,
                                         uint64_t log_index,
                                         const ChunkConsumer& consume_chunk);

// Waits until `replica` has read its files back, as the checkpoint at
// `log_index` makes it do. Returns the damage, or an empty string.
Task<Result<std::string>> wait_for_file_verification(
    ClusterAccess& access, Checkpoint::Replica replica, uint64_t log_index);

}  // namespace arenafs::scrubber
