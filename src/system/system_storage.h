#pragma once

#include "runtime/storage.h"
#include "system/event_loop.h"

namespace arenafs {

// Returns the local file system. Each call blocks the thread that runs the
// task. Their number is bounded, so that stalled disks leave threads for timers
// and sockets, and one stalled file leaves threads for other files.
std::unique_ptr<Storage> make_system_storage(EventLoop& loop);

}  // namespace arenafs
