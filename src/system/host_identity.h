#pragma once

#include <string>

#include "base/result.h"
#include "runtime/host_identity.h"

namespace arenafs {

// Whether a paused copy of this machine can look like one of its earlier boots.
bool can_machine_be_cloned();

// Implements Runtime::identify_host(). Can block.
Result<HostIdentity> read_host_identity(const std::string& address,
                                        const std::string& path);

// Identifies the running kernel and the PID namespace of this process. Returns
// zero if /proc shows neither.
uint64_t read_pid_namespace_id();

}  // namespace arenafs
