#pragma once

#include <sys/types.h>

namespace arenafs::fuse {

// Whether the thread has a fatal signal, or exits after a SIGKILL. False if
// /proc does not show it.
bool is_thread_killed(pid_t thread_id);

}  // namespace arenafs::fuse
