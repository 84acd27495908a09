#pragma once

#include <cstdint>

namespace arenafs::metadata_server {

// Returns the state size that the memory of this process allows, which is the
// least of the machine's memory, the limits of its control groups, RLIMIT_DATA
// and RLIMIT_AS. It leaves room for the log, the sessions and a snapshot.
uint64_t find_state_size_limit();

}  // namespace arenafs::metadata_server
