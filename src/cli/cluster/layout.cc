#include "cli/cluster/layout.h"

#include <fcntl.h>
#include <sys/file.h>

#include "cli/key_file.h"
#include "config/local_file.h"

namespace arenafs {
namespace {

std::string get_mount_name(uint32_t index) {
  return fmt::format("{}{}", kMountPrefix, index);
}

}  // namespace

std::vector<ProcessSpec> ClusterLayout::list_members(
    uint32_t mount_count) const {
  std::vector<ProcessSpec> members;
  for (uint32_t index = 0; index < mount_count; ++index) {
    members.push_back(
        {.command = "mount",
         .name = get_mount_name(index),
         .mount_point = get_mount_directory() / std::to_string(index)});
  }
  members.push_back({.command = "scrubber", .name = "scrubber-0"});
  return members;
}

std::vector<ProcessSpec> list_servers(const Config& config) {
  std::vector<ProcessSpec> servers;
  for (const MetadataServerConfig& server : config.metadata_servers) {
    servers.push_back(
        {.command = "metadata-server",
         .name = server.name,
         .address = server.address,
         .lock_path = std::filesystem::path(server.directory) / "lock"});
  }
  for (const BlockServerConfig& server : config.block_servers) {
    servers.push_back(
        {.command = "block-server",
         .name = server.name,
         .address = server.address,
         .lock_path = server.luns.empty() ? "" : server.luns[0].path});
  }
  return servers;
}

Result<ClusterLayout> lock_cluster(const std::filesystem::path& directory) {
  const int descriptor =
      open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_errno_error("open", directory);
  if (flock(descriptor, LOCK_EX) != 0) {
    return make_errno_error("lock", directory);
  }
  return ClusterLayout(std::filesystem::canonical(directory));
}

uint32_t count_mounts(const Config& config) {
  uint32_t count = kMaxMountCount;
  while (count > 0 && !std::filesystem::exists(
                          get_key_path(config, get_mount_name(count - 1)))) {
    --count;
  }
  return count;
}

}  // namespace arenafs
