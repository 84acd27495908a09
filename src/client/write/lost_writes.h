#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/lru_cache.h"
#include "client/session/session.h"
#include "client/write/failure_reporter.h"

namespace arenafs {

// Accepted data of one file that this member has dropped.
struct WriteLoss {
  Error cause;
  // The file holds every accepted write below this offset.
  uint64_t first_offset = 0;
  // A higher Attributes.write_version means that the file was written again.
  uint64_t write_version = 0;
  // A call other than close(2), whose result is often discarded, has returned
  // `cause`.
  bool is_reported = false;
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
  LostWriteTable(Session& session, FailureReporter& failures, uint64_t capacity)
      : session_(session), failures_(failures), losses_(capacity) {}

  bool empty() const { return losses_.get_total_size() == 0; }
  void record_loss(InodeId inode_id, WriteLoss loss);
  // Returns the cause of the last loss since the previous call, of any file.
  std::optional<Error> take_last_cause() {
    return std::exchange(last_cause_, std::nullopt);
  }
  void mark_reported(InodeId inode_id);
  void erase_loss(InodeId inode_id) { losses_.erase(inode_id); }
  // Sends no request, so the file may have been written again.
  std::optional<WriteLoss> find_loss(InodeId inode_id);
  // The same, but first erases the entry if the file has been written again.
  Task<Result<std::optional<WriteLoss>>> revalidate_loss(Operation operation,
                                                         InodeId inode_id);

 private:
  friend class ClientTransfer;

  void store_loss(InodeId inode_id, WriteLoss loss);
  void insert_loss(InodeId inode_id, WriteLoss loss);

  Session& session_;
  FailureReporter& failures_;
  LruCache<InodeId, WriteLoss> losses_;
  uint64_t last_loss_id_ = 0;
  std::optional<Error> last_cause_;
};

}  // namespace arenafs
