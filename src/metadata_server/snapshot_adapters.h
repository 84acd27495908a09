// Adapts the state machine's snapshots to the interfaces of the Raft replica.
#pragma once

#include "metadata/snapshot.h"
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

class StateSnapshotSink final : public raft::SnapshotSink {
 public:
  // install_state() assigns to `state`, which must outlive the sink.
  explicit StateSnapshotSink(metadata::StateMachine& state) : state_(state) {}

  Result<void> add_chunk(std::string_view chunk) override {
    return loader_.add_chunk(chunk);
  }
  Result<void> install_state() override {
    ASSIGN_OR_RETURN(state_, loader_.finish_loading());
    return {};
  }

 private:
  metadata::StateMachine& state_;
  metadata::SnapshotLoader loader_;
};

}  // namespace arenafs::metadata_server
