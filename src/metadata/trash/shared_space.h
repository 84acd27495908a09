// RetainedRow::exclusive_bytes omits the extents that other files or snapshots
// had at the reclaim. Those can be deleted later, so the leader measures them
// in the background. The result is not replicated.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>

#include "base/identifiers.h"
#include "metadata/directory_snapshots/rows.h"
#include "protocol/admin.pb.h"
#include "protocol/directory_snapshot.pb.h"

namespace arenafs::metadata {

struct State;

// The state can change between the calls.
class SharedTrashScan {
 public:
  // Continues the scan by about `max_row_count` rows. At its end it replaces
  // the result and returns true, and the next call starts another.
  bool advance_scan(const State& state, size_t max_row_count);

  // Adds the result of the latest complete scan to that of get_usage().
  void correct_usage(proto::Usage& usage) const;
  // The same for the `replaced_bytes` of list_snapshots().
  void correct_snapshots(proto::DirectorySnapshotResponse& list) const;

 private:
  struct Totals {
    // What only the trash holds, less RetainedRow::exclusive_bytes.
    int64_t trash_bytes = 0;
    // What only snapshots and the trash hold together.
    uint64_t snapshot_bytes = 0;
    // The slices that a purge would save for each snapshot.
    absl::flat_hash_map<SnapshotId, uint64_t> replaced_bytes;
  };

  // Returns the number of examined rows.
  size_t add_extent(const State& state, uint64_t address, uint64_t file_offset);

  Totals result_;
  Totals totals_;
  // The position of the scan.
  InodeId inode_id_{};
  uint64_t file_offset_ = 0;
};

}  // namespace arenafs::metadata
