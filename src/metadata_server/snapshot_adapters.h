// Adapts the state machine's snapshots to the interfaces of the Raft replica.
#pragma once

#include "metadata/invariants/invariants.h"
#include "metadata/tables/snapshot.h"
#include "metadata_server/checkpoint_reader.h"
#include "raft/application.h"

namespace arenafs::metadata_server {

class StateSnapshotSource final : public raft::SnapshotSource {
 public:
  explicit StateSnapshotSource(const metadata::StateMachine& state)
      : reader_(state) {}

  std::optional<std::string> read_chunk() override {
    return reader_.read_chunk();
  }

 private:
  metadata::SnapshotReader reader_;
};

// The source of a running replica.
class CheckpointSource final : public raft::SnapshotSource {
 public:
  CheckpointSource(Runtime& runtime, StateReaders& readers,
                   const metadata::StateMachine& state)
      : reader_(runtime, readers, state) {}

  Task<void> prepare_chunk() override {
    chunk_ = co_await reader_.read_chunk();
  }
  std::optional<std::string> read_chunk() override { return std::move(chunk_); }

 private:
  CheckpointReader reader_;
  std::optional<std::string> chunk_;
};

class StateSnapshotSink final : public raft::SnapshotSink {
 public:
  // install_state() assigns to `state`, which must outlive the sink. The log
  // continues after `snapshot_index`.
  StateSnapshotSink(metadata::StateMachine& state, uint64_t snapshot_index)
      : state_(state), snapshot_index_(snapshot_index) {}

  ChunkInstaller decode_chunk(std::string_view chunk) override {
    return loader_.decode_chunk(chunk);
  }
  Result<std::vector<StateCheck>> finish_loading() override {
    ASSIGN_OR_RETURN(metadata::StateMachine loaded, loader_.finish_loading());
    if (loaded.get_applied_index() > snapshot_index_) {
      return make_error(ErrorCode::kChecksumMismatch,
                        "the snapshot at index={} holds applied_index={}",
                        snapshot_index_, loaded.get_applied_index());
    }
    loaded_ = std::move(loaded);
    std::vector<StateCheck> checks;
    for (const metadata::InvariantCheck& check :
         metadata::list_invariant_checks(*loaded_.get_state())) {
      checks.emplace_back([state = loaded_.get_state(), check] {
        return metadata::check_state_usable(*state, check);
      });
    }
    return checks;
  }
  Result<void> install_state() override {
    state_ = std::move(loaded_);
    return {};
  }

 private:
  metadata::StateMachine& state_;
  uint64_t snapshot_index_;
  metadata::SnapshotLoader loader_;
  metadata::StateMachine loaded_;
};

}  // namespace arenafs::metadata_server
