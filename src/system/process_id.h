#pragma once

#include <sys/types.h>

namespace arenafs {

// Returns zero if the thread has exited.
pid_t read_process_id(pid_t thread_id);

}  // namespace arenafs
