#include "cli/volume_path.h"

#include <absl/strings/escaping.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "protocol/mount_source.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

// As in the kernel.
constexpr int kMaxSymlinkCount = 40;

struct MountEntry {
  // The mounted directory of the file system, which a bind mount selects.
  std::string root;
  std::string mount_point;
  std::string type;
  std::string source;
};

// Maps each mount point to its top mount.
std::map<fs::path, MountEntry> read_mount_table() {
  std::map<fs::path, MountEntry> mounts;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line);
    std::string field;
    MountEntry entry;
    fields >> field >> field >> field >> entry.root >> entry.mount_point;
    while (fields >> field && field != "-") continue;
    fields >> entry.type >> entry.source;
    absl::CUnescape(entry.source, &entry.source);
    absl::CUnescape(entry.root, &entry.root);
    absl::CUnescape(entry.mount_point, &entry.mount_point);
    mounts[entry.mount_point] = entry;
  }
  return mounts;
}

// A path, divided at the mount of arenafs that it enters.
struct Location {
  MountEntry mount;
  std::string remainder;
};

// Follows `local_path` through the local file systems until it enters arenafs.
std::optional<Location> find_location(const fs::path& local_path) {
  const std::map<fs::path, MountEntry> mounts = read_mount_table();
  std::error_code error;
  const fs::path absolute_path = fs::absolute(local_path, error);
  std::deque<fs::path> names(absolute_path.begin(), absolute_path.end());
  fs::path current_path;
  for (int link_count = 0; !names.empty() && link_count <= kMaxSymlinkCount;) {
    const fs::path name = std::move(names.front());
    names.pop_front();
    if (name.empty() || name == ".") continue;
    current_path =
        name == ".." ? current_path.parent_path() : current_path / name;
    const auto mount = mounts.find(current_path);
    if (mount != mounts.end() && mount->second.type == "fuse.arenafs") {
      Location location{mount->second};
      for (const fs::path& rest : names)
        location.remainder += "/" + rest.string();
      return location;
    }
    const fs::path target = fs::read_symlink(current_path, error);
    if (error == std::errc::no_such_file_or_directory) break;
    if (error) continue;
    ++link_count;
    current_path = current_path.parent_path();
    names.insert(names.begin(), target.begin(), target.end());
  }
  return std::nullopt;
}

Result<std::string> get_volume_path(const Config& config,
                                    const Location& location) {
  if (location.mount.source != get_mount_source(config.volume_id)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a mount of {}, but {} has volume_id={}",
                      format_json(location.mount.mount_point),
                      format_json(location.mount.source), config.path,
                      format_json(config.volume_id));
  }
  return location.mount.root + location.remainder;
}

Result<proto::InodeInfo> follow_links(AdminClient& client,
                                      std::string& volume_path) {
  for (int link_count = 0; link_count <= kMaxSymlinkCount; ++link_count) {
    ASSIGN_OR_RETURN(proto::InodeInfo info,
                     fetch_inode_info(client, volume_path, 0));
    if (info.remaining_path().empty()) return info;
    const std::string target =
        info.symlink_target() + "/" + info.remaining_path();
    if (!target.starts_with('/')) {
      volume_path = fs::path(info.path()).parent_path() / target;
    } else if (const std::optional<Location> location = find_location(target)) {
      ASSIGN_OR_RETURN(volume_path,
                       get_volume_path(client.get_config(), *location));
    } else {
      return make_error(ErrorCode::kNotFound,
                        "the symbolic link {} leads to {}, which is in no "
                        "mount of arenafs on this machine",
                        format_json(info.path()),
                        format_json(info.symlink_target()));
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "Too many levels of symbolic links");
}

}  // namespace

Result<proto::InodeInfo> inspect_path(AdminClient& client,
                                      const std::string& path) {
  if (path.empty())
    return make_error(ErrorCode::kInvalidArgument, "the path is empty");
  const std::optional<Location> location = find_location(path);
  std::string volume_path = path;
  if (location) {
    ASSIGN_OR_RETURN(volume_path,
                     get_volume_path(client.get_config(), *location));
  }
  // A final slash requires a directory, and follows a symbolic link.
  if (path.ends_with('/')) volume_path += "/.";
  Result<proto::InodeInfo> info = follow_links(client, volume_path);
  if (!info.has_error() || is_transport_error(info.get_error())) return info;
  return make_error(info.get_error().code, "{}: {}{}", format_json(path),
                    info.get_error().message,
                    location ? ""
                             : " (it is in no mount of arenafs, so it was "
                               "resolved from the root of the file system)");
}

Result<proto::InodeInfo> fetch_inode_info(AdminClient& client,
                                          const std::string& volume_path,
                                          uint64_t offset) {
  proto::MetadataRequest request;
  request.mutable_inspect()->mutable_path()->set_path(volume_path);
  request.mutable_inspect()->mutable_path()->set_offset(offset);
  ASSIGN_OR_RETURN(proto::MetadataResponse response,
                   client.call_leader(request));
  return std::move(*response.mutable_inspect()->mutable_inode());
}

}  // namespace arenafs
