// The abstract Unix socket on which a mount's daemon accepts a TakeoverRequest.
//
// Its name has the mount's device, the time and a random number. Any user can
// bind a predictable name, and a daemon can outlast its device's number.
#pragma once

#include <sys/types.h>

#include "base/result.h"
#include "runtime/runtime.h"
#include "system/descriptor.h"

namespace arenafs::fuse {

// Both return a non-blocking socket. The second chooses root's latest listener.
Result<Descriptor> listen_for_takeovers(Runtime& runtime, dev_t device);
Result<Descriptor> connect_to_daemon(dev_t device);

bool has_root_peer(int socket);

}  // namespace arenafs::fuse
