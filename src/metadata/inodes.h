// Access to inodes. The functions that take a Context record their cache keys.
#pragma once

#include <cstdint>

#include "base/result.h"
#include "metadata/context.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

inline constexpr uint32_t kNanosecondsPerSecond = 1'000'000'000;

// kInvalidArgument if the nanoseconds are out of range.
Result<Time> parse_time(const proto::Timestamp& timestamp);
void store_time(Time time, proto::Timestamp& timestamp);

// kStaleInode if the inode is unknown or partly reclaimed.
Result<const InodeRow*> find_inode(const State& state, InodeId inode_id);
Result<const InodeRow*> read_inode(Context& context, InodeId inode_id);
// Also kIsDirectory, or kInvalidArgument for the other types.
Result<const InodeRow*> read_regular_file(Context& context, InodeId inode_id);

// `inode` is the row of `inode_id`.
void set_file_size(Context& context, InodeId inode_id, InodeRow& inode,
                   uint64_t size);

// Returns an existing inode for modification. touch_inode() also sets its
// change time.
InodeRow& edit_inode(Context& context, InodeId inode_id);
InodeRow& touch_inode(Context& context, InodeId inode_id);
// As touch_inode(), for a change of what kPermissionKeyName covers.
InodeRow& touch_permissions(Context& context, InodeId inode_id);

// Stores `inode` under a new id, with all times set to the command's.
InodeId insert_inode(Context& context, InodeRow inode);

void store_attributes(InodeId inode_id, const InodeRow& inode,
                      proto::Attributes& attributes);
// Returns a result with the attributes of an existing inode.
proto::MutationResult make_inode_result(const State& state, InodeId inode_id);

// kFailedPrecondition unless `inode` has the `expected` owner and group.
Result<void> check_owner(const InodeRow& inode, const proto::Owner& expected);
// kFailedPrecondition unless each listed inode exists and is as `expected`.
Result<void> check_access(Context& context,
                          const proto::ExpectedAccess& expected);

}  // namespace arenafs::metadata
