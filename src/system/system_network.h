#pragma once

#include "runtime/network.h"
#include "system/event_loop.h"

namespace arenafs {

// Returns a TCP network. An IPv6 host is written in brackets: "[::1]:7000".
std::unique_ptr<Network> make_system_network(EventLoop& loop);

// Returns the IP address on which a server with `address` listens. Can block.
Result<std::string> resolve_ip_address(const std::string& address);

}  // namespace arenafs
