#include "base/control_group.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace arenafs {

std::vector<std::filesystem::path> list_control_groups(
    std::string_view controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream groups("/proc/self/cgroup");
  // Each line is "ID:CONTROLLER,...:PATH". That of v2 has no controller.
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    std::filesystem::path root = "/sys/fs/cgroup";
    if (!fields[1].empty()) {
      const std::vector<std::string> names = absl::StrSplit(fields[1], ',');
      if (std::ranges::find(names, controller) == names.end()) continue;
      root /= controller;
    }
    for (std::filesystem::path group = fields[2];;
         group = group.parent_path()) {
      directories.push_back(root / group.relative_path());
      if (!group.has_relative_path()) break;
    }
  }
  return directories;
}

}  // namespace arenafs
