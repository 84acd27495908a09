// The differences between two snapshots of one directory, at a cost that
// depends on the changes and not on the size of the tree.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/result.h"
#include "protocol/directory_snapshot.pb.h"

namespace arenafs::metadata {

struct State;

// Answers one request, in bounded time. kStaleInode if a snapshot was deleted.
Result<proto::DirectorySnapshotResponse> compare_snapshots(
    const State& state, const proto::SnapshotDiffRequest& request);

using PathChanges = std::map<std::string, proto::PathChange>;
using DiffFetcher = std::function<Result<proto::DirectorySnapshotResponse>(
    const proto::SnapshotDiffRequest&)>;

// Returns each path that only one snapshot has, or that has another inode,
// other attributes or other data in the two. A moved directory counts with all
// of its contents. `fetch` leads to compare_snapshots().
Result<PathChanges> collect_changes(uint64_t old_id, uint64_t new_id,
                                    const DiffFetcher& fetch);

}  // namespace arenafs::metadata
