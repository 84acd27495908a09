// What `info` and the status page read from the state machine. Each call does a
// bounded amount of work.
#pragma once

#include <vector>

#include "metadata/state_machine.h"
#include "protocol/monitoring.pb.h"

namespace arenafs::metadata {

// Leaves `cache_lease_holders` empty. Appends the keys on which the result
// depends, also for an error, to `read_keys`. No error quotes the path, which
// need not be UTF-8.
Result<proto::InodeInfo> inspect_path(
    const StateMachine& machine, const proto::InspectRequest::Path& request,
    std::vector<CacheKey>& read_keys);

// kNotFound for an unknown LUN.
Result<proto::ArenaPage> list_arenas(
    const StateMachine& machine, const proto::InspectRequest::Arenas& request);

// The name is empty if the generation is forgotten.
proto::InodeInfo::Holder describe_holder(const StateMachine& machine,
                                         Generation generation);

}  // namespace arenafs::metadata
