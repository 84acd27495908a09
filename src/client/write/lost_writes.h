#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/lru_cache.h"
#include "base/range_set.h"
#include "client/write/failure_reporter.h"

namespace arenafs {

// Accepted data of one file that this member has dropped.
struct WriteLoss {
  Error cause;
  // The file holds every accepted write below this offset.
  uint64_t first_offset = 0;
  // The dropped ranges that this member has not written again. Not null. The
  // copies of an entry share it.
  std::shared_ptr<RangeSet> missing_ranges;
  // A higher Attributes.write_version means that the file has had a write that
  // `missing_ranges` does not account for.
  uint64_t write_version = 0;
  // A call other than close(2), whose result is often discarded, has returned
  // `cause`.
  bool is_reported = false;
  // The file has had an append, or a write of another member, so only the store
  // knows what it lacks.
  bool is_written_again = false;
  // Of the write lease that ended with the loss, or zero.
  LeaseEpoch lease_epoch{};
  // Assigned by the table. Increases with each loss.
  uint64_t loss_id = 0;
};

// The files that lack data which this member had accepted. An entry outlasts
// the file's handles, because programs publish a file after they close it.
// The store gets a copy of each entry, for the other members.
// See journal/bug-fsync-hides-dropped-data.md.
class LostWriteTable {
 public:
  // Above `capacity` bytes, the least recently used entries are evicted.
  LostWriteTable(FailureReporter& failures, uint64_t capacity)
      : failures_(failures), losses_(capacity) {}

  bool empty() const { return losses_.get_total_size() == 0; }
  // `last_sent_slice` is the last one of an unanswered commit that has all data
  // of `loss`. The entry is erased if that commit turns out to be applied.
  void record_loss(InodeId inode_id, WriteLoss loss,
                   std::optional<proto::Slice> last_sent_slice = std::nullopt);
  // Returns the cause of the last loss since the previous call, of any file.
  std::optional<Error> take_last_cause() {
    return std::exchange(last_cause_, std::nullopt);
  }
  void mark_reported(InodeId inode_id);
  // This member has acquired the lease `epoch` of a file at `write_version`.
  void record_lease(InodeId inode_id, LeaseEpoch epoch, uint64_t write_version);
  // This member has accepted a write. If it is dropped too, that is a new loss.
  void record_write(InodeId inode_id, uint64_t offset, uint64_t length,
                    bool is_append);
  void erase_loss(InodeId inode_id) { losses_.erase(inode_id); }
  // Sends no request, so the file may have been repaired.
  std::optional<WriteLoss> find_loss(InodeId inode_id);

 private:
  friend class ClientTransfer;

  void insert_loss(InodeId inode_id, WriteLoss loss);

  FailureReporter& failures_;
  LruCache<InodeId, WriteLoss> losses_;
  uint64_t last_loss_id_ = 0;
  std::optional<Error> last_cause_;
};

}  // namespace arenafs
