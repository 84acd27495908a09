#pragma once

#include <vector>

#include "config/config.h"
#include "net/credentials.h"
#include "runtime/runtime.h"

namespace arenafs {

// Returns kBusy if one of `servers` answers within kMaxServerWait, in any
// state or wire version.
Task<Result<void>> check_replicas_stopped(
    Runtime& runtime, const Credentials& credentials,
    std::vector<MetadataServerConfig> servers);

}  // namespace arenafs
