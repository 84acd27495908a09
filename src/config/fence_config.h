#pragma once

#include <string>
#include <string_view>

#include "config/config.h"

namespace arenafs {

class TableReader;

// Returns the value of the key `fence` that selects `method`.
std::string_view get_fence_method_name(FenceMethod method);

// Reads the key `fence_agent` of a block server's table.
void read_fence_agent(TableReader& server_reader, FenceAgentConfig& agent);
// Reads the key `fence` of a LUN's table, after its other keys. `agent` is that
// of the LUN's server.
void read_fence_method(TableReader& lun_reader, const FenceAgentConfig& agent,
                       LunConfig& lun);

}  // namespace arenafs
