// Blocking transfers of length-prefixed messages on a Unix stream socket.
#pragma once

#include <google/protobuf/message_lite.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/result.h"
#include "base/units.h"

namespace arenafs::fuse {

// kUnavailable if the peer has closed the socket, and kTimeout if it makes no
// progress for `timeout`.
Result<void> send_message(int socket,
                          const google::protobuf::MessageLite& message,
                          Duration timeout);
Result<void> receive_message(int socket, google::protobuf::MessageLite& message,
                             Duration timeout);

// The abstract address at which the daemon of the mount with `device` accepts a
// TakeoverRequest.
sockaddr_un make_takeover_address(dev_t device);
// Returns a uid of -1 on failure.
ucred get_peer_identity(int socket);

}  // namespace arenafs::fuse
