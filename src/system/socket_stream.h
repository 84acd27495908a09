#pragma once

#include "runtime/network.h"
#include "system/event_loop.h"
#include "system/pipe.h"

namespace arenafs {

// Returns the stream of the connected TCP socket `socket`.
std::unique_ptr<Stream> make_socket_stream(
    std::unique_ptr<WatchedDescriptor> socket, PipePool& pipes);

// Returns a new descriptor for a result of make_socket_stream(). On failure it
// is negative, and errno is set.
Descriptor duplicate_socket(const Stream& stream);

}  // namespace arenafs
