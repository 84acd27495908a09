#include "metadata_server/memory_limit.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/units.h"

namespace arenafs::metadata_server {
namespace {

// Covers the backlog and the cache of the log.
constexpr uint64_t kFixedReserveSize = 512 * kMiB;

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

uint64_t find_state_size_limit() {
  uint64_t memory_size =
      std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                         read_control_group_limit());
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit value{}; getrlimit(resource, &value) == 0) {
      memory_size = std::min<uint64_t>(memory_size, value.rlim_cur);
    }
  }
  const uint64_t limit = std::max(
      memory_size / 8,
      memory_size / 4 * 3 - std::min(memory_size / 4 * 3, kFixedReserveSize));
  spdlog::info("memory_size={} limits the metadata to {} bytes", memory_size,
               limit);
  return limit;
}

}  // namespace arenafs::metadata_server
