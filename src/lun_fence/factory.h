#pragma once

#include "lun_fence/lun_fence.h"
#include "system/system_runtime.h"

namespace arenafs {

// Returns the factory for the block server `server_name`. `runtime` must
// outlive the fences.
LunFenceFactory make_lun_fence_factory(SystemRuntime& runtime,
                                       const Config& config,
                                       const std::string& server_name);

}  // namespace arenafs
