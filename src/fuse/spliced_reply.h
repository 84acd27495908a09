#pragma once

#include <sys/uio.h>

#include <span>

#include "system/pipe.h"

namespace arenafs::fuse {

// Holds the pages of the largest reply, with its header. It exceeds the default
// of fs.pipe-max-size, so it needs CAP_SYS_RESOURCE.
inline constexpr uint64_t kReplyPipeCapacity = 2 * kMiB;

// Answers `request_id` with `data` through the empty `pipe`. writev(2) on the
// device pins its source one page at a time, and vmsplice(2) does so in
// batches. The kernel has copied `data` on return. Returns false if the reply
// must still be written, as when `pipe` is too small. Needs no lock.
bool splice_reply(int device_descriptor, uint64_t request_id,
                  std::span<const iovec> data, PipePool::Pipe& pipe);

}  // namespace arenafs::fuse
