#pragma once

#include "client/client.h"

namespace arenafs::fuse {

// The most that a mount without a configured memory_limit adds for cached data.
uint64_t find_max_extra_cache_size();

// Keeps the client's extra cache size within `max_size` and the memory that is
// available on the machine, so that programs and other mounts can take it back.
Task<void> run_cache_sizing(Runtime& runtime, Client& client,
                            uint64_t max_size);

}  // namespace arenafs::fuse
