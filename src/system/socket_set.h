#pragma once

#include "runtime/stream_set.h"
#include "system/event_loop.h"

namespace arenafs {

// Returns a set with its own epoll descriptor, which `loop` watches.
Result<std::unique_ptr<StreamSet>> make_socket_set(EventLoop& loop);

}  // namespace arenafs
