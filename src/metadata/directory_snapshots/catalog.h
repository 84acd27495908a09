// Finds directory snapshots. Deleted ones are never returned.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string_view>

#include "base/result.h"
#include "metadata/effects.h"
#include "metadata/state.h"
#include "protocol/directory_snapshot.pb.h"

namespace arenafs::metadata {

inline constexpr SnapshotId kMaxSnapshotId{kMaxUint64};

// The cache key that covers all contents of the snapshot.
CacheKey make_snapshot_key(SnapshotId snapshot_id);

// kStaleInode if the snapshot does not exist.
Result<const DirectorySnapshotRow*> find_snapshot(const State& state,
                                                  SnapshotId snapshot_id);

// Returns the pairs of `root_id` and its snapshots, oldest first.
inline auto get_snapshots(const State& state, InodeId root_id) {
  return get_key_range(state.indexes.root_snapshots, {root_id, SnapshotId{}},
                       {root_id, kMaxSnapshotId});
}

// Both return zero if the root has no such snapshot.
SnapshotId find_newest_snapshot(const State& state, InodeId root_id,
                                SnapshotId max_id = kMaxSnapshotId);
SnapshotId find_named_snapshot(const State& state, InodeId root_id,
                               std::string_view name);

// Whether `name` in `parent_id` denotes the list of that directory's snapshots.
bool is_snapshot_list(const State& state, InodeId parent_id,
                      std::string_view name);

// Returns, for each root, the newest snapshot that can contain the inode.
struct CoveringSnapshot {
  InodeId root_id{};
  SnapshotId snapshot_id{};
};
using CoveringSnapshots = absl::InlinedVector<CoveringSnapshot, 2>;
CoveringSnapshots list_covering_snapshots(const State& state, InodeId inode_id);
// The same for the entries of a directory, however recent that directory is.
CoveringSnapshots list_enclosing_snapshots(const State& state,
                                           InodeId directory_id);
// Whether the inode is later than every snapshot.
bool is_after_all_snapshots(const State& state, InodeId inode_id);

// Requires that the snapshot has a row.
proto::DirectorySnapshot describe_snapshot(const State& state,
                                           SnapshotId snapshot_id);
proto::DirectorySnapshotResponse list_snapshots(
    const State& state, const proto::DirectorySnapshotRequest::List& request);

}  // namespace arenafs::metadata
