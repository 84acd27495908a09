#pragma once

#include <linux/fuse.h>

namespace arenafs::fuse {

// Removes the disabled protocol features from a request before libfuse reads
// it. The request's arguments must follow `header` in memory.
void filter_request(fuse_in_header& header);

}  // namespace arenafs::fuse
