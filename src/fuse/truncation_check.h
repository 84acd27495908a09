// Keeps the kernel's rollback of a failed write from erasing data. See
// truncation_filter.h.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

inline constexpr std::string_view kCapabilityName = "security.capability";

// Call it for each GETXATTR of kCapabilityName. Returns a token of
// TruncationProofs to send as the attribute's size, or zero for a plain reply.
Task<Result<size_t>> prepare_truncation(Request request, fuse_ino_t node,
                                        size_t capacity);
// Call it before the reply to a REMOVEXATTR that TruncationProofs has recorded.
// Refreshes the kernel's size, which no write can change until the SETATTR.
Task<Result<void>> prepare_locked_truncation(Request request, fuse_ino_t node);
// Call it after that reply. Ends the proof if its caller releases the inode's
// lock without a SETATTR.
Task<void> revoke_unused_proof(FileSystem& file_system, fuse_ino_t node);

enum class TruncationAction {
  kApply,
  // It can be the rollback of a failed write, and the file had the requested
  // size during the call.
  kSkip,
  // The same, but the file can still have that size. The truncation then sets
  // the times.
  kApplyIfSameSize,
};

// Fails for a possible rollback to a size that the file may not have had during
// the call.
Task<Result<TruncationAction>> check_truncation(Request request,
                                                InodeId inode_id, uint64_t size,
                                                const fuse_file_info& info,
                                                bool has_proof);

}  // namespace arenafs::fuse
