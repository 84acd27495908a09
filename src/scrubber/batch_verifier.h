#pragma once

#include "scrubber/member.h"

namespace arenafs::scrubber {

// Verifies the extents of one batch, several at a time, and records the changes
// to their findings. The references must outlive it.
class BatchVerifier {
 public:
  // Waits for the right to read that many bytes. False abandons the batch.
  using Throttle = std::function<Task<bool>(uint64_t byte_count)>;

  BatchVerifier(Member& member, const proto::ExtentBatch& batch,
                Throttle throttle)
      : member_(member), batch_(batch), throttle_(std::move(throttle)) {}

  // Returns the footprints of all extents, or the first error. kAborted if the
  // throttle has abandoned the batch. Call it once.
  Task<Result<uint64_t>> verify_batch();

 private:
  Task<void> run_worker();
  Task<Result<void>> verify_entry(const proto::ExtentBatch::Entry& entry);
  // Reads all of an extent whose first verdict was incomplete.
  Task<Result<void>> complete_verification(proto::Extent extent);
  Task<Result<void>> record_damages(const proto::ExtentBatch::Entry& entry,
                                    uint64_t log_index,
                                    const std::vector<proto::Damage>& damages);

  Member& member_;
  const proto::ExtentBatch& batch_;
  Throttle throttle_;
  int next_index_ = 0;
  // Completed last, so that they delay the finding of no other extent.
  std::vector<proto::Extent> incomplete_extents_;
  uint64_t verified_bytes_ = 0;
  std::optional<Error> error_;
};

}  // namespace arenafs::scrubber
