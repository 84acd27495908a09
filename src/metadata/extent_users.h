// Who needs the bytes of an extent: files, deleted files that are open, the
// trash, snapshots and backups. Findings, compaction and the removal of LUNs
// all decide by these functions.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "metadata/directory_snapshots/catalog.h"
#include "metadata/extent_map.h"

namespace arenafs::metadata {

// A live slice has a key without a root and a snapshot.
inline SavedKey make_live_key(const SliceKey& slice) {
  return {.inode_id = slice.inode_id, .position = slice.file_offset};
}

// Whether a read can return the bytes of the live or saved slice, now or after
// a restore from the trash. A false result is final. Commands depend on it.
bool is_slice_needed(const State& state, const SavedKey& slice);

// Calls `visit` for the needed slices of the extent at `address`, from
// `first_slice` on: the live ones, then the saved ones. Returns false as soon
// as `visit` does.
using SliceVisitor = absl::FunctionRef<bool(const SavedKey&, const SliceRow&)>;
bool visit_extent_slices(const State& state, uint64_t address,
                         const SavedKey& first_slice, SliceVisitor visit);

// Returns the path of a file that has the needed slice. For a deleted file that
// no snapshot has, it starts with "(", so that it denotes no other file.
std::string describe_slice_path(const State& state, const SavedKey& slice);

// Whether the snapshot reads the live slice itself, and not a saved version.
bool is_slice_unchanged(const State& state, const CoveringSnapshot& snapshot,
                        const SliceKey& slice);

// Whether a snapshot would keep the extent of a live slice after its rewrite.
// `snapshots` is the file's list_covering_snapshots().
bool is_needed_by_snapshot(const State& state,
                           const CoveringSnapshots& snapshots, InodeId inode_id,
                           const FileSlice& slice);

// A backup refers to the blocks of such a file. If they were reused, a restore
// would damage a file that nobody has changed.
bool is_unchanged_since_backup(const State& state, InodeId inode_id);

// Whether a backup can refer to the stored extent at `address`.
bool is_extent_in_backup(const State& state, uint64_t address);

// Returns a log index that no backup precedes whose unchanged files must be
// whole after a restore. Those are the latest backup, and each that has its
// snapshot.
uint64_t find_oldest_backup_index(const State& state);

}  // namespace arenafs::metadata
