#pragma once

#include <cstdint>
#include <string>

#include "runtime/task.h"

namespace arenafs {

class EventLoop;

// The machine to which a host name resolves.
enum class HostLocation : uint8_t {
  // The first address, on which a server listens, belongs to this machine.
  kLocal,
  // No address belongs to this machine.
  kRemote,
  // The lookup failed, or only a later address belongs to this machine.
  kUnknown,
};

// Completes when several consecutive lookups of `address` ("host:port") have
// given `expected_location`. `initial_ip_address` is its result at the server's
// start, and counts as local, so a numeric `address` is never remote.
Task<void> wait_for_host_location(EventLoop& loop, std::string address,
                                  std::string initial_ip_address,
                                  HostLocation expected_location);

}  // namespace arenafs
