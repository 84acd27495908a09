// Keeps the kernel's rollback of a failed write from erasing data. See
// truncation_filter.h.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

inline constexpr std::string_view kCapabilityName = "security.capability";

// Call it for each GETXATTR of kCapabilityName.
Task<Result<void>> prepare_truncation(Request request, fuse_ino_t node);

enum class TruncationAction {
  kApply,
  // It is the rollback of a failed write, to the size that the file has.
  kSkip,
  // It can be such a rollback. If the size is still the same, it sets the
  // times.
  kApplyIfSameSize,
};

// Fails for a possible rollback to a size that the file does not have.
Task<Result<TruncationAction>> check_truncation(Request request,
                                                InodeId inode_id, uint64_t size,
                                                const fuse_file_info& info);

}  // namespace arenafs::fuse
