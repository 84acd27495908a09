#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace arenafs {

// Returns the directories whose limits apply to this process: its control group
// and the ancestors, in cgroup v2 and in the v1 hierarchy of `controller`.
// A directory need not exist.
std::vector<std::filesystem::path> list_control_groups(
    std::string_view controller);

}  // namespace arenafs
