#include "base/machine_memory.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>

#include "base/control_group.h"
#include "base/units.h"

namespace arenafs {
namespace {

uint64_t read_control_group_limit() {
  uint64_t limit = UINT64_MAX;
  for (const std::filesystem::path& group : list_control_groups("memory")) {
    for (const char* file_name : {"memory.max", "memory.limit_in_bytes"}) {
      std::ifstream file(group / file_name);
      if (uint64_t value = 0; file >> value) limit = std::min(limit, value);
    }
  }
  return limit;
}

}  // namespace

uint64_t find_memory_size() {
  uint64_t memory_size =
      std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                         read_control_group_limit());
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit value{}; getrlimit(resource, &value) == 0) {
      memory_size = std::min<uint64_t>(memory_size, value.rlim_cur);
    }
  }
  return memory_size;
}

MachineMemory read_machine_memory() {
  MachineMemory memory;
  std::ifstream file("/proc/meminfo");
  std::string name;
  for (uint64_t size = 0; memory.available_size == 0 && file >> name >> size;) {
    if (name == "MemTotal:") memory.total_size = size * kKiB;
    if (name == "MemAvailable:") memory.available_size = size * kKiB;
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return memory;
}

}  // namespace arenafs
