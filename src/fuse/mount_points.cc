#include "fuse/mount_points.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>

namespace arenafs::fuse {

std::vector<MountRow> list_mounts(const std::string& process_path) {
  std::vector<MountRow> mounts;
  std::ifstream table(process_path + "/mountinfo");
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 10) continue;
    MountRow& mount = mounts.emplace_back();
    mount.id = std::stoi(fields[0]);
    mount.parent_id = std::stoi(fields[1]);
    mount.is_root = fields[3] == "/";
    absl::CUnescape(fields[3], &mount.root_path);
    mount.location.device =
        makedev(std::stoi(fields[2]),
                std::stoi(fields[2].substr(fields[2].find(':') + 1)));
    absl::CUnescape(fields[4], &mount.location.path);
    for (size_t index = 6; index < fields.size() - 4; ++index)
      mount.propagation.emplace(fields[index], 0, fields[index].find(':'));
    mount.source = fields[fields.size() - 2];
    mount.options = absl::StrSplit(fields[5] + "," + fields.back(), ',');
  }
  return mounts;
}

int read_mount_id(const std::string& path, int directory) {
  struct statx status {};
  return statx(directory, path.c_str(),
               AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT | AT_EMPTY_PATH,
               STATX_MNT_ID, &status) == 0
             ? static_cast<int>(status.stx_mnt_id)
             : -1;
}

bool is_below_device(const std::vector<MountRow>& mounts, const MountRow& mount,
                     dev_t device) {
  for (const MountRow* row = &mount; row->parent_id != row->id;) {
    const auto parent =
        std::ranges::find(mounts, row->parent_id, &MountRow::id);
    if (parent == mounts.end()) break;
    row = &*parent;
    if (row->location.device == device &&
        row->location.path != mount.location.path) {
      return true;
    }
  }
  return false;
}

std::optional<MountLocation> find_mount(dev_t device,
                                        const std::string& preferred_path) {
  const std::vector<MountRow> mounts = list_mounts();
  for (const bool is_preferred : {true, false}) {
    for (const MountRow& mount : mounts) {
      const MountLocation& location = mount.location;
      // The walk to a mount inside the volume would send requests.
      if (location.device == device && mount.is_root &&
          (location.path == preferred_path) == is_preferred &&
          !is_below_device(mounts, mount, device) && location.is_at_path()) {
        return location;
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_submount(const MountLocation& mount) {
  const std::vector<MountRow> mounts = list_mounts();
  for (const MountRow& row : mounts) {
    if (row.location.path.starts_with(mount.path + "/") &&
        is_below_device(mounts, row, mount.device)) {
      return row.location.path;
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_submount(dev_t device) {
  for (const MountRow& row : list_mounts()) {
    if (row.location.device == device && row.is_root)
      return find_submount(row.location);
  }
  return std::nullopt;
}

std::optional<ParentMount> find_parent_mount(const MountLocation& mount) {
  const std::vector<MountRow> mounts = list_mounts();
  const auto row =
      std::ranges::find(mounts, read_mount_id(mount.path), &MountRow::id);
  if (row == mounts.end() || row->location.device != mount.device)
    return std::nullopt;
  const auto parent = std::ranges::find(mounts, row->parent_id, &MountRow::id);
  if (parent == mounts.end() || parent->propagation.contains("unbindable") ||
      read_mount_id(parent->location.path) != parent->id) {
    return std::nullopt;
  }
  return ParentMount{parent->location.path,
                     parent->propagation.contains("shared")};
}

std::optional<MountLocation> find_covered_mount(int root) {
  const std::vector<MountRow> mounts = list_mounts();
  const auto row =
      std::ranges::find(mounts, read_mount_id("", root), &MountRow::id);
  if (row == mounts.end()) return std::nullopt;
  const auto parent = std::ranges::find(mounts, row->parent_id, &MountRow::id);
  if (parent == mounts.end() || parent->location.path != row->location.path)
    return std::nullopt;
  return parent->location;
}

std::optional<dev_t> find_covered_device(dev_t device) {
  const std::vector<MountRow> mounts = list_mounts();
  for (const MountRow& mount : mounts) {
    if (mount.location.device != device) continue;
    const auto parent =
        std::ranges::find(mounts, mount.parent_id, &MountRow::id);
    if (parent != mounts.end() && parent->source == mount.source &&
        parent->location.path == mount.location.path &&
        parent->location.device != device) {
      return parent->location.device;
    }
  }
  return std::nullopt;
}

std::string read_mount_flags(const MountLocation& mount) {
  for (const MountRow& row : list_mounts()) {
    if (row.location.device != mount.device || row.location.path != mount.path)
      continue;
    return absl::StrCat(row.options.contains("ro") ? "ro" : "rw",
                        row.options.contains("noexec") ? ",noexec" : ",exec");
  }
  return {};
}

}  // namespace arenafs::fuse
