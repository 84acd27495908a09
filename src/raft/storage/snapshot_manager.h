#pragma once

#include <deque>
#include <memory>

#include "raft/applier.h"
#include "raft/storage/snapshot_file.h"

namespace arenafs::raft {

// Takes, loads and receives snapshots, and compacts the log. For the followers
// that lag, the log is kept back to an older snapshot.
class SnapshotManager {
 public:
  SnapshotManager(ReplicaContext& context, Applier& applier);

  // Restores the directory's snapshot into the application. A damaged snapshot
  // is treated as a missing one.
  Task<Result<void>> load_snapshot();
  LogPosition get_position() const { return position_; }
  const std::optional<Configuration>& get_loaded_configuration() const {
    return loaded_configuration_;
  }

  // Never completes.
  Task<void> run_snapshot_loop();

  // Stores one chunk from a leader. After the last, the application loads the
  // snapshot in the background, while the log already accepts entries.
  // kFailedPrecondition if the chunk does not continue the current transfer.
  Task<Result<void>> receive_chunk(const wire::SnapshotChunk& chunk);

 private:
  struct Transfer {
    // Snapshots at one position can differ in their chunks between replicas.
    uint64_t term;
    LogPosition position;
    SnapshotFileWriter writer;
    uint64_t chunk_count = 0;
    std::optional<Configuration> configuration;
  };

  Task<Result<void>> restore_from_file();
  // Returns the length of the applied log after `snapshot_index`, as a fraction
  // of the length at which a snapshot is due.
  double compute_log_growth(uint64_t snapshot_index) const;
  bool should_pause(uint64_t snapshot_index, uint64_t written_size) const;
  // Returns the index up to which the log can be removed, after the snapshot at
  // `older_index` was replaced.
  uint64_t advance_compaction_index(uint64_t older_index);
  Task<Result<void>> take_snapshot();
  Task<void> abandon_file(std::string name, Error error);
  Task<void> publish_snapshot(SnapshotFileWriter& writer, LogPosition position,
                              bool is_received);
  Task<Result<void>> replace_snapshot(SnapshotFileWriter& writer,
                                      LogPosition position, bool is_received);
  // `permit` keeps the snapshot file from being replaced meanwhile.
  Task<void> install_snapshot(Semaphore::Permit permit);

  ReplicaContext& context_;
  Applier& applier_;
  LogPosition position_;
  uint64_t size_ = 0;
  // The replaced snapshots to which the log reaches back.
  std::deque<uint64_t> older_indexes_;
  std::optional<Configuration> loaded_configuration_;
  Semaphore publish_mutex_;
  // Non-null while take_snapshot() reads the state.
  std::shared_ptr<SnapshotSource> source_;
  std::unique_ptr<Transfer> transfer_;
  bool is_receiving_ = false;
};

}  // namespace arenafs::raft
