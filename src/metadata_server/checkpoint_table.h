#pragma once

#include <map>
#include <memory>

#include "metadata_server/checkpoint_reader.h"
#include "net/credentials.h"
#include "runtime/synchronization.h"

namespace arenafs::metadata_server {

// The snapshots that one replica keeps open for scrubbers and fsck. Every
// replica opens them at the same log indexes, so their digests are comparable.
// Each request encodes one chunk, so the replica keeps serving.
class CheckpointTable {
 public:
  // The references must outlive the table.
  CheckpointTable(Runtime& runtime, StateReaders& readers,
                  const metadata::StateMachine& state)
      : runtime_(runtime), readers_(readers), state_(state) {}

  // Must follow the application of every command.
  void record_command(const proto::Command& command);

  // See ReadCheckpoint in protocol/scrub.proto. Leaves `is_leader` unset.
  Task<Result<proto::CheckpointChunk>> read_checkpoint(
      Role role, const proto::ReadCheckpoint& request);

  void close_checkpoints() { checkpoints_.clear(); }

 private:
  struct Checkpoint {
    std::shared_ptr<CheckpointReader> reader;
    TimePoint last_use_time;
  };

  Runtime& runtime_;
  StateReaders& readers_;
  const metadata::StateMachine& state_;
  // By log index.
  std::map<uint64_t, Checkpoint> checkpoints_;
  Condition checkpoint_opened_{runtime_};
};

}  // namespace arenafs::metadata_server
