#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <optional>
#include <span>

namespace arenafs::preload {

// Performs pwritev(2), or writev(2) without `offset`, through a write log.
// Returns nothing if it has had no effect, and the kernel must get the call.
// `vectors` must be readable, but their buffers need not be. Without `offset`,
// it requires an OffsetUse.
std::optional<size_t> write_file(int descriptor, std::span<const iovec> vectors,
                                 std::optional<off_t> offset);

}  // namespace arenafs::preload
