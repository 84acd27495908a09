#pragma once

#include <linux/fuse.h>

namespace arenafs::fuse {

// Added to the flags of a SETXATTR if the kernel has found that an ACL of this
// caller keeps set-group-ID.
inline constexpr int kKeepSetGroupIdFlag = 1 << 30;

// Removes the disabled protocol features from a request before libfuse reads
// it. The request's arguments must follow `header` in memory.
void filter_request(fuse_in_header& header);

}  // namespace arenafs::fuse
