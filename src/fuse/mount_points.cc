#include "fuse/mount_points.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <set>

namespace arenafs::fuse {
namespace {

struct RootMount {
  int id = 0;
  int parent_id = 0;
  MountLocation location;
  std::string source;
  // Of the mount and of its file system.
  std::set<std::string> options;
};

// Omits the bind mounts of subdirectories.
std::vector<RootMount> list_root_mounts() {
  std::vector<RootMount> mounts;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 10 || fields[3] != "/") continue;
    RootMount& mount = mounts.emplace_back();
    mount.id = std::stoi(fields[0]);
    mount.parent_id = std::stoi(fields[1]);
    mount.location.device =
        makedev(std::stoi(fields[2]),
                std::stoi(fields[2].substr(fields[2].find(':') + 1)));
    absl::CUnescape(fields[4], &mount.location.path);
    mount.source = fields[fields.size() - 2];
    mount.options = absl::StrSplit(fields[5] + "," + fields.back(), ',');
  }
  return mounts;
}

}  // namespace

std::optional<MountLocation> find_mount(dev_t device,
                                        const std::string& preferred_path) {
  std::optional<MountLocation> found;
  for (const RootMount& mount : list_root_mounts()) {
    const MountLocation& location = mount.location;
    if (location.device == device && location.is_at_path() &&
        (!found || location.path == preferred_path)) {
      found = location;
    }
  }
  return found;
}

std::optional<dev_t> find_covered_device(dev_t device) {
  const std::vector<RootMount> mounts = list_root_mounts();
  for (const RootMount& mount : mounts) {
    if (mount.location.device != device) continue;
    const auto parent =
        std::ranges::find(mounts, mount.parent_id, &RootMount::id);
    if (parent != mounts.end() && parent->source == mount.source &&
        parent->location.path == mount.location.path &&
        parent->location.device != device) {
      return parent->location.device;
    }
  }
  return std::nullopt;
}

std::string read_mount_flags(const MountLocation& mount) {
  for (const RootMount& row : list_root_mounts()) {
    if (row.location.device != mount.device || row.location.path != mount.path)
      continue;
    return absl::StrCat(row.options.contains("ro") ? "ro" : "rw",
                        row.options.contains("noexec") ? ",noexec" : ",exec");
  }
  return {};
}

}  // namespace arenafs::fuse
