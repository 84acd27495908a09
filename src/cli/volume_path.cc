#include "cli/volume_path.h"

#include <algorithm>
#include <deque>
#include <filesystem>
#include <map>

#include "cli/mount_entries.h"
#include "protocol/mount_source.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

// As in the kernel.
constexpr int kMaxSymlinkCount = 40;

// Maps each mount point to its top mount.
using MountTable = std::map<fs::path, MountEntry>;

MountTable read_mount_table() {
  MountTable mounts;
  const Result<std::vector<MountEntry>> entries = read_mount_entries();
  // A path in the volume needs no mount.
  if (entries.has_error()) return mounts;
  for (const MountEntry& entry : entries.get_value()) {
    mounts[entry.mount_point] = entry;
  }
  return mounts;
}

// A path, divided at the mount of arenafs that contains it.
struct Location {
  MountEntry mount;
  std::string remainder;
};

// `path` must be absolute, and free of dots and of intermediate links.
std::optional<Location> find_location(const MountTable& mounts,
                                      const fs::path& path) {
  Location location;
  fs::path prefix = path;
  for (; !mounts.contains(prefix); prefix = prefix.parent_path()) {
    if (prefix == prefix.parent_path()) return std::nullopt;
    location.remainder.insert(0, "/" + prefix.filename().string());
  }
  location.mount = mounts.at(prefix);
  if (!location.mount.is_arenafs()) return std::nullopt;
  return location;
}

bool leads_to_mount_point(const MountTable& mounts, const fs::path& path) {
  const auto mount = mounts.lower_bound(path);
  return mount != mounts.end() &&
         std::ranges::mismatch(path, mount->first).in1 == path.end();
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

Error make_loop_error() {
  return make_error(ErrorCode::kInvalidArgument,
                    "Too many levels of symbolic links");
}

Error make_external_link_error(const proto::InodeInfo& link) {
  return make_error(ErrorCode::kNotFound,
                    "the symbolic link {} leads to {}, which is in no "
                    "mount of arenafs on this machine",
                    format_json(link.path()),
                    format_json(link.symlink_target()));
}

// Resolves a local path as the kernel does, but asks the store about the names
// in the volume, so that a mount need not answer. A link in the volume is not
// followed if it is the last name.
class LocalPathResolver {
 public:
  explicit LocalPathResolver(AdminClient& client) : client_(client) {}

  // Returns the path in the volume, or nothing if `local_path` enters no mount
  // of arenafs.
  Result<std::optional<std::string>> resolve_path(const fs::path& local_path) {
    std::error_code error;
    const fs::path absolute_path = fs::absolute(local_path, error);
    if (error) {
      return make_error(ErrorCode::kNotFound,
                        "the working directory was removed or unmounted: {}",
                        error.message());
    }
    names_.assign(absolute_path.begin(), absolute_path.end());
    while (!names_.empty()) RETURN_IF_ERROR(enter_next_name());
    if (const auto location = find_location(mounts_, current_path_)) {
      ASSIGN_OR_RETURN(std::string volume_path,
                       get_volume_path(client_.get_config(), *location));
      return std::optional(std::move(volume_path));
    }
    if (last_link_) return make_external_link_error(*last_link_);
    if (!has_entered_mount_) {
      // From the root of the volume, "." would select all of it.
      const fs::path first_name = *local_path.begin();
      if (first_name != "." && first_name != "..")
        return std::optional<std::string>();
      return make_error(ErrorCode::kNotFound,
                        "the working directory is in no mount of arenafs");
    }
    return make_error(ErrorCode::kNotFound, "the path leaves its mount, to {}",
                      format_json(current_path_.string()));
  }

 private:
  Result<void> enter_next_name() {
    const fs::path name = std::move(names_.front());
    names_.pop_front();
    if (name.empty() || name == ".") return {};
    current_path_ =
        name == ".." ? current_path_.parent_path() : current_path_ / name;
    const std::optional<Location> location =
        find_location(mounts_, current_path_);
    has_entered_mount_ |= location.has_value();
    if (leads_to_mount_point(mounts_, current_path_)) return {};
    if (!location) return enter_local_name();
    if (names_.empty()) return {};
    ASSIGN_OR_RETURN(const std::string volume_path,
                     get_volume_path(client_.get_config(), *location));
    ASSIGN_OR_RETURN(proto::InodeInfo info,
                     fetch_inode_info(client_, volume_path + "/.", 0));
    if (info.remaining_path().empty()) return {};
    last_link_ = std::move(info);
    return follow_link(last_link_->symlink_target());
  }

  Result<void> enter_local_name() {
    std::error_code error;
    const fs::path target = fs::read_symlink(current_path_, error);
    if (error == std::errc::no_such_file_or_directory) names_.clear();
    return error ? Result<void>() : follow_link(target);
  }

  Result<void> follow_link(const fs::path& target) {
    if (++link_count_ > kMaxSymlinkCount) return make_loop_error();
    current_path_ = current_path_.parent_path();
    names_.insert(names_.begin(), target.begin(), target.end());
    return {};
  }

  AdminClient& client_;
  const MountTable mounts_ = read_mount_table();
  std::deque<fs::path> names_;
  fs::path current_path_;
  int link_count_ = 0;
  bool has_entered_mount_ = false;
  // The latest link in the volume that was followed.
  std::optional<proto::InodeInfo> last_link_;
};

Result<proto::InodeInfo> follow_links(AdminClient& client,
                                      std::string volume_path) {
  for (int link_count = 0; link_count <= kMaxSymlinkCount; ++link_count) {
    ASSIGN_OR_RETURN(proto::InodeInfo info,
                     fetch_inode_info(client, volume_path, 0));
    if (info.remaining_path().empty()) return info;
    const std::string target =
        info.symlink_target() + "/" + info.remaining_path();
    if (!target.starts_with('/')) {
      volume_path = fs::path(info.path()).parent_path() / target;
      continue;
    }
    ASSIGN_OR_RETURN(const std::optional<std::string> resolved_path,
                     LocalPathResolver(client).resolve_path(target));
    if (!resolved_path) return make_external_link_error(info);
    volume_path = *resolved_path;
  }
  return make_loop_error();
}

}  // namespace

Result<proto::InodeInfo> inspect_any_path(AdminClient& client,
                                          const std::string& path) {
  if (path.empty())
    return make_error(ErrorCode::kInvalidArgument, "the path is empty");
  const Result<std::optional<std::string>> resolved =
      LocalPathResolver(client).resolve_path(path);
  const bool is_local = resolved.has_error() || resolved.get_value();
  // A final slash requires a directory, and follows a symbolic link.
  const char* suffix = path.ends_with('/') ? "/." : "";
  Result<proto::InodeInfo> info =
      resolved.has_error()
          ? resolved.get_error()
          : follow_links(client, resolved.get_value().value_or(path) + suffix);
  if (!info.has_error() || is_transport_error(info.get_error())) return info;
  return make_error(info.get_error().code, "{}: {}{}", format_json(path),
                    info.get_error().message,
                    is_local ? ""
                             : " (it is in no mount of arenafs, so it was "
                               "resolved from the root of the file system)");
}

Result<proto::InodeInfo> inspect_path(AdminClient& client,
                                      const std::string& path) {
  ASSIGN_OR_RETURN(proto::InodeInfo info, inspect_any_path(client, path));
  if (info.attributes().snapshot_id() == 0) return info;
  return make_error(ErrorCode::kReadOnly,
                    "{} is in a snapshot, and this command needs a live path",
                    format_json(path));
}

Result<proto::InodeInfo> inspect_parent(AdminClient& client,
                                        const fs::path& path) {
  if (path.has_parent_path())
    return inspect_path(client, path.parent_path() / "");
  ASSIGN_OR_RETURN(const std::optional<std::string> volume_path,
                   LocalPathResolver(client).resolve_path(path));
  return volume_path ? inspect_path(client, "./")
                     : fetch_inode_info(client, "/", 0);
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
