#pragma once

#include "metadata/tables/snapshot.h"
#include "metadata_server/pipeline/state_readers.h"

namespace arenafs::metadata_server {

// A SnapshotReader that works without the lock. Only the copy of a chunk's rows
// delays commands.
class CheckpointReader {
 public:
  CheckpointReader(Runtime& runtime, StateReaders& readers,
                   const metadata::StateMachine& state)
      : runtime_(runtime), readers_(readers), reader_(state) {}

  // Concurrent calls take turns. The reader must outlive the task.
  Task<std::optional<std::string>> read_chunk();
  // Requires that read_chunk() has returned nothing.
  uint64_t get_digest() const { return reader_.get_digest(); }

 private:
  Runtime& runtime_;
  StateReaders& readers_;
  metadata::SnapshotReader reader_;
  Semaphore mutex_{runtime_, 1};
};

}  // namespace arenafs::metadata_server
