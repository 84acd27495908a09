// The new daemon's side of a takeover. See docs/upgrades.md.
#pragma once

#include "config/config.h"
#include "fuse/takeover/takeover_server.h"
#include "fuse/transport/kernel_session.h"
#include "net/credentials.h"

namespace arenafs::fuse {

// Whether a running daemon has started this process to take its mount.
bool is_successor();
// Passes the reason of this process's exit to that daemon, if it still waits.
void report_successor_failure(const Error& error);

// Returns the offer if this program and `config` can continue the mount, and
// the leader accepts them. The old daemon serves requests meanwhile.
Result<proto::TakeoverOffer> accept_offer(const Config& config,
                                          const Credentials& credentials);

// Loads the state of the old daemon, and takes the mount. Call it before the
// first task runs. A failure has no effect outside this process.
Result<KernelSession> take_mount(const proto::TakeoverOffer& offer,
                                 FileSystem& file_system,
                                 UnlinkedNodes& unlinked_nodes);

// The command's side: makes this program the daemon of the mount with `device`.
Result<proto::TakeoverReply> request_takeover(dev_t device, Duration timeout);

}  // namespace arenafs::fuse
