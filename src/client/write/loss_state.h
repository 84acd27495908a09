#pragma once

#include <cstdint>

#include "base/result.h"

namespace arenafs {

// A position in the sequence of a LossState.
enum class LossCursor : uint64_t {};

// The failures of one open inode, in one sequence, like Linux's errseq_t. An
// observer keeps a cursor, and asks what has happened since.
class LossState {
 public:
  LossCursor get_cursor() const { return LossCursor{sequence_}; }

  // The write lease has failed, which ends the writable handles.
  void record_failure(const Error& cause, bool has_dropped_writes) {
    cause_ = cause;
    last_failure_ = LossCursor{++sequence_};
    if (has_dropped_writes) last_loss_ = last_write_loss_ = last_failure_;
  }
  // Stores to a mapping were dropped, which ends no handle.
  void record_dropped_pages() { last_loss_ = LossCursor{++sequence_}; }

  // Returns the latest cause if the lease has failed since `cursor`.
  Result<void> check_failures(LossCursor cursor) const {
    return last_failure_ > cursor ? cause_ : Result<void>();
  }
  // The same if such a failure has dropped accepted writes.
  Result<void> check_writes(LossCursor cursor) const {
    return last_write_loss_ > cursor ? cause_ : Result<void>();
  }
  // Whether writes or pages were dropped.
  bool has_loss_since(LossCursor cursor) const { return last_loss_ > cursor; }

 private:
  friend class ClientTransfer;

  uint64_t sequence_ = 0;
  LossCursor last_failure_{};
  LossCursor last_write_loss_{};
  LossCursor last_loss_{};
  Error cause_{};
};

}  // namespace arenafs
