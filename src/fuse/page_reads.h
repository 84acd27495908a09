#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// Returns the reply to a READ that fills pages, which the kernel keeps locked
// until then.
Task<Result<BufferList>> read_pages(Request request, const OpenHandle& handle,
                                    uint64_t offset, uint64_t length);

}  // namespace arenafs::fuse
