#pragma once

#include <string>

#include "net/leader_channel.h"

namespace arenafs::block {

// Tells every replica that `leader` knows the block server's `address`, for as
// long as the runtime runs. An election then finds the witnesses on a server
// that neither the log nor the replica's configuration file lists.
Task<void> run_address_announcer(Runtime& runtime, Credentials credentials,
                                 const LeaderChannel& leader,
                                 std::string address);

}  // namespace arenafs::block
