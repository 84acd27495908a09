#pragma once

#include <string>

#include "base/result.h"
#include "runtime/host_identity.h"

namespace arenafs {

// Implements Runtime::identify_host(). Can block.
Result<HostIdentity> read_host_identity(const std::string& address,
                                        const std::string& path);

}  // namespace arenafs
