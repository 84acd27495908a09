// Blocking transfers of length-prefixed messages on a Unix stream socket.
#pragma once

#include <google/protobuf/message_lite.h>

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

}  // namespace arenafs::fuse
