// Records deletions in the trash. An inode with an entry goes through reclaim
// like any other, but is then retained instead of erased: it stays in
// `State::retained_inodes`, where members see it as kStaleInode.
#pragma once

#include <optional>
#include <string>

#include "metadata/directories.h"
#include "protocol/trash.pb.h"

namespace arenafs::metadata {

// Returns the seconds for which deletions in the directory are kept.
uint64_t find_keep_seconds(const State& state, InodeId directory_id);

// Must precede the removal of the present name `slot`. `uid` is as in
// proto::Remove. The entry is kept for at least `min_keep_seconds`.
void record_deletion(Context& context, const EntrySlot& slot,
                     proto::TrashEntry::Cause cause, uint32_t uid,
                     uint64_t min_keep_seconds = 0);

// Must precede a truncation to zero. Returns the inode that shares the file's
// data, if the trash keeps it. Pass that to retain_inode() afterwards.
std::optional<InodeId> record_truncation(Context& context, InodeId inode_id,
                                         uint32_t uid);

// For a file with many slices, that inode starts empty, and each step of the
// truncation calls this before it erases those from `start` on. Returns the
// inode as record_truncation() does.
std::optional<InodeId> keep_truncated_slices(Context& context, InodeId inode_id,
                                             uint64_t start);
// Whether steps remain for such an inode.
bool is_copy_incomplete(const State& state, InodeId copy_id);

// Returns the first entry of the inode, or the one after `after_id`.
std::optional<TrashId> find_trash_entry(const State& state, InodeId inode_id,
                                        TrashId after_id = {});
// Returns the latest expiry among the entries that have this parent, if any.
std::optional<uint64_t> find_child_expiry(const State& state,
                                          InodeId directory_id);
// Returns the path that the entry had, with the present names of its
// directories.
std::string find_trash_path(const State& state, TrashId id);
void erase_trash_entry(State& state, TrashId id);

// Adds an inode without links to `State::retained_inodes`, or updates its row.
// Returns the number of examined rows.
size_t retain_inode(Context& context, InodeId inode_id);
void release_retained_inode(State& state, InodeId inode_id);

// Estimates the memory that purging everything would free.
uint64_t estimate_trash_size(const State& state);

}  // namespace arenafs::metadata
