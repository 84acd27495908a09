// The interfaces that the user of a Replica implements.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "raft/log_position.h"
#include "runtime/task.h"

namespace arenafs::raft {

// Bounds a command and a snapshot chunk.
inline constexpr uint64_t kMaxRecordSize = 4 * kMiB;

// Yields the state as it was at its creation, while commands continue.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;

  // A replica awaits it before each read_chunk(), whose work it may do.
  virtual Task<void> prepare_chunk() { co_return; }
  // Returns the next chunk, or nothing after the last.
  virtual std::optional<std::string> read_chunk() = 0;
};

// Builds a fresh state. No command is applied during its lifetime.
class SnapshotSink {
 public:
  virtual ~SnapshotSink() = default;

  // Adds a decoded chunk to the state.
  using ChunkInstaller = std::function<Result<void>()>;

  // Receives the chunks of one SnapshotSource. The calls for a batch of chunks
  // run in parallel, outside the runtime's lock. Their installers are then
  // called in order, and destroyed before the next batch and before the chunks.
  virtual ChunkInstaller decode_chunk(std::string_view chunk) = 0;
  // Called after the last installer. The checks run in parallel, outside the
  // runtime's lock, and an error of any one rejects the snapshot.
  using StateCheck = std::function<Result<void>()>;
  virtual Result<std::vector<StateCheck>> finish_loading() {
    return std::vector<StateCheck>();
  }
  // Replaces the current state. Never called while the replica leads.
  virtual Result<void> install_state() = 0;
};

// The replicated state. The replica calls it only from its own tasks and from
// Replica::start(), never from inside another Replica method, and it may call
// any Replica method in turn.
class Application {
 public:
  virtual ~Application() = default;

  // Precedes each batch of apply_command() calls. No other task runs
  // between its completion and the batch.
  virtual Task<void> prepare_to_apply() { co_return; }
  // Precedes each apply_command(). After an error, the replica applies nothing
  // more and stops participating.
  virtual Result<void> check_command(std::string_view /*command*/) const {
    return {};
  }
  // Applies a committed command, in log order. Indexes have gaps, because the
  // first entry of each term holds no command. The first index is above 1.
  virtual void apply_command(LogPosition position,
                             std::string_view command) = 0;

  // A random number that the group's first command has chosen, and that every
  // snapshot keeps. Zero before that command, and while no state is loaded.
  virtual uint64_t get_format_id() const { return 0; }
  // Returns the number that `command` would choose as the first, or zero.
  virtual uint64_t read_format_id(std::string_view /*command*/) const {
    return 0;
  }

  // Opens a snapshot of the state after the commands applied so far.
  virtual std::unique_ptr<SnapshotSource> begin_snapshot() = 0;
  // Frees the state before begin_restore(), so that a replica never holds two.
  virtual Task<void> discard_state() { co_return; }
  // Starts to restore the snapshot that was opened at `applied_index`.
  virtual std::unique_ptr<SnapshotSink> begin_restore(
      uint64_t applied_index) = 0;

  // Every entry of earlier terms is applied. Until on_leadership_lost(), the
  // applied commands are exactly those that propose() accepted, in order.
  virtual void on_leadership_gained(uint64_t term) = 0;
  // The outcome of each proposal that is not yet applied is unknown.
  virtual void on_leadership_lost() = 0;
};

}  // namespace arenafs::raft
