#pragma once

#include <cstdint>

namespace arenafs {

// Returns the least of the machine's memory, the limits of this process's
// control groups, RLIMIT_DATA and RLIMIT_AS.
uint64_t find_memory_size();

struct MachineMemory {
  uint64_t total_size = 0;
  // What programs can take without swapping.
  uint64_t available_size = 0;
};
// Returns zeros on failure.
MachineMemory read_machine_memory();

}  // namespace arenafs
