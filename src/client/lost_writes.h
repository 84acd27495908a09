#pragma once

#include <cstdint>
#include <optional>

#include "client/lru_cache.h"
#include "client/session.h"

namespace arenafs {

// Accepted data of one file that this member has dropped.
struct WriteLoss {
  Error cause;
  // The file holds every accepted write below this offset.
  uint64_t first_offset = 0;
  // Identify the damaged contents: the data version after the last acknowledged
  // commit, and the time in the last sent one, whose outcome can be unknown.
  uint64_t data_version = 0;
  int64_t modification_time_ns = 0;
  // A call has returned `cause` to the program that wrote the data.
  bool is_reported = false;
  // Assigned by the table. Increases with each loss.
  uint64_t loss_id = 0;
};

// The files that lack data which this member had accepted. An entry outlasts
// the file's handles, because programs publish a file after they close it.
// See journal/bug-fsync-hides-dropped-data.md.
class LostWriteTable {
 public:
  // Above `capacity` bytes, the least recently used entries are evicted.
  LostWriteTable(Session& session, uint64_t capacity)
      : session_(session), losses_(capacity) {}

  bool empty() const { return losses_.get_total_size() == 0; }
  void record_loss(InodeId inode_id, WriteLoss loss);
  void mark_reported(InodeId inode_id);
  void erase_loss(InodeId inode_id) { losses_.erase(inode_id); }
  // Sends no request, so the file may have been written again.
  std::optional<WriteLoss> find_loss(InodeId inode_id);
  // The same, but first erases the entry if the file has been written again.
  Task<Result<std::optional<WriteLoss>>> revalidate_loss(Operation operation,
                                                         InodeId inode_id);

 private:
  void store_loss(InodeId inode_id, WriteLoss loss);

  Session& session_;
  LruCache<InodeId, WriteLoss> losses_;
  uint64_t last_loss_id_ = 0;
};

}  // namespace arenafs
