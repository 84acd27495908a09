#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace arenafs {

// Returns `count` loopback addresses whose ports are free and outside the
// ephemeral range, so that no outgoing connection takes one during a restart.
//
// All calls by one user share a cursor that cycles through the ports. A port of
// a cluster that is starting or restarting is therefore not returned again
// before thousands of other clusters were created.
Result<std::vector<std::string>> allocate_addresses(size_t count);

// Returns whether a socket listens on `address`. False unless it is a loopback
// address as allocate_addresses() returns them.
bool is_address_in_use(const std::string& address);

}  // namespace arenafs
