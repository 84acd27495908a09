#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// Returns the options that place a WRITE request correctly if it belongs to an
// append. The kernel computes `offset` from a size that can be stale, omits the
// flags of pwritev2(2), and splits a large call without marking the last part.
Task<WriteOptions> make_append_options(Request request, fuse_file_info info,
                                       uint64_t offset, ByteSpan data);

// With those options, a write fails with kInterrupted if it can be an append at
// a stale size as well as a positional write. This corrects the kernel's size,
// after which a repeated call has one meaning, and returns the error to reply.
Task<Error> prepare_write_retry(Request request, const OpenHandle& handle);

}  // namespace arenafs::fuse
