// The arguments of a write system call that WRITE requests omit.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "fuse/call_inspector.h"

namespace arenafs::fuse {

struct WriteCall {
  // Of all buffers. The kernel splits a call into requests of 256 pages.
  uint64_t length = 0;
  // Set by RWF_APPEND and RWF_NOAPPEND, which override O_APPEND.
  std::optional<bool> is_append;
};

// Interprets the call in which `thread_id` waits for a reply. Can block.
// Returns the default for other calls, such as those of io_uring, and if the
// daemon may not trace the thread.
WriteCall read_write_call(pid_t thread_id, const SystemCall& system_call);

}  // namespace arenafs::fuse
