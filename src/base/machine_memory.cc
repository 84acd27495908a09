#include "base/machine_memory.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>

#include "base/units.h"

namespace arenafs {
namespace {

// Returns the least value of `file_name` in `group` and its ancestors.
uint64_t read_group_limit(const std::filesystem::path& root,
                          std::filesystem::path group, const char* file_name) {
  uint64_t limit = UINT64_MAX;
  while (true) {
    std::ifstream file(root / group.relative_path() / file_name);
    if (uint64_t value = 0; file >> value) limit = std::min(limit, value);
    if (!group.has_relative_path()) return limit;
    group = group.parent_path();
  }
}

uint64_t read_control_group_limit() {
  uint64_t limit = UINT64_MAX;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::string group =
        line.substr(std::min(line.find('/'), line.size()));
    if (line.starts_with("0::")) {
      limit = std::min(limit,
                       read_group_limit("/sys/fs/cgroup", group, "memory.max"));
    } else if (line.find(":memory:") != std::string::npos) {
      limit = std::min(limit, read_group_limit("/sys/fs/cgroup/memory", group,
                                               "memory.limit_in_bytes"));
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
