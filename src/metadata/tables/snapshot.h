// Streams the state machine to and from chunks of bounded size.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "metadata/state_machine.h"

namespace arenafs::metadata {

// Reads the state as it was at construction, while commands continue. Opening
// takes constant time. Several readers may be open, and a reader may outlive
// the state machine. Each holds a copy of every unread row that changes.
class SnapshotReader {
 public:
  explicit SnapshotReader(const StateMachine& state_machine);
  ~SnapshotReader();

  // Returns the next chunk, of at most about 1 MiB, or nothing after the
  // last. Equal states yield equal chunks.
  std::optional<std::string> read_chunk();
  // The steps of read_chunk(). The first returns false after the last chunk.
  // The second does not access the state, so commands may run beside it.
  bool copy_rows();
  std::string encode_rows();

  // The checksum of the chunks so far. After the last chunk it is the state
  // digest, which is equal on all replicas at one log index.
  uint64_t get_digest() const;

 private:
  struct Progress;
  std::unique_ptr<Progress> progress_;
};

// Builds a state machine from the chunks of one SnapshotReader, in order.
// Discard it after an error.
class SnapshotLoader {
 public:
  SnapshotLoader();
  ~SnapshotLoader();

  // Adds a decoded chunk. kChecksumMismatch for a malformed, damaged or
  // misplaced one, and kNotSupported for an unknown format version. Call it
  // once, and destroy it before the loader and the loaded state.
  using ChunkInstaller = std::function<Result<void>()>;

  // Does most of the work of add_chunk(). Calls may run in parallel with each
  // other, but not with the call or the destruction of an installer.
  ChunkInstaller decode_chunk(std::string_view chunk);
  Result<void> add_chunk(std::string_view chunk) {
    return decode_chunk(chunk)();
  }

  // kChecksumMismatch if chunks are missing. Call once.
  Result<StateMachine> finish_loading();

 private:
  struct Progress;
  std::unique_ptr<Progress> progress_;
};

// Returns the state digest in one blocking scan.
uint64_t compute_digest(const StateMachine& state_machine);

}  // namespace arenafs::metadata
