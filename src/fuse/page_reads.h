#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// The kernel's __FMODE_EXEC, among the flags of an open.
inline constexpr int kExecutionFlag = 0x20;

// Whether the caller has a fatal signal. False if /proc does not show it.
bool is_caller_killed(Request request);

// Returns the reply to a READ that fills pages, which the kernel keeps locked
// until then.
Task<Result<BufferList>> read_pages(Request request, const OpenHandle& handle,
                                    uint64_t offset, uint64_t length,
                                    int open_flags);

}  // namespace arenafs::fuse
