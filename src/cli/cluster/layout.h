#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/config.h"

namespace arenafs {

inline constexpr std::string_view kMetadataServerPrefix = "metadata-";
inline constexpr std::string_view kBlockServerPrefix = "block-";
inline constexpr std::string_view kMountPrefix = "mount-";
inline constexpr uint32_t kMaxMountCount = 4096;

// One process of a local cluster. It runs
// `arenafs COMMAND --config FILE --name NAME [MOUNT_POINT]`.
struct ProcessSpec {
  std::string command;
  std::string name;
  // Servers only.
  std::string address;
  // Mounts only.
  std::filesystem::path mount_point;
  // Servers only: a file whose lock the running server holds.
  std::filesystem::path lock_path;
};

// The paths inside the directory of a local cluster.
class ClusterLayout {
 public:
  static constexpr const char* kKeyDirectoryName = "keys";
  static constexpr const char* kLunDirectoryName = "luns";

  // `directory` must be canonical.
  explicit ClusterLayout(std::filesystem::path directory)
      : directory_(std::move(directory)) {}

  const std::filesystem::path& get_directory() const { return directory_; }
  // Exists only after the cluster is formatted.
  std::filesystem::path get_config_path() const {
    return directory_ / "arenafs.toml";
  }
  // Exists until the volume's root directory has this file's owner and group.
  std::filesystem::path get_pending_owner_path() const {
    return directory_ / ".pending-owner";
  }
  std::filesystem::path get_run_directory() const { return directory_ / "run"; }
  std::filesystem::path get_log_directory() const { return directory_ / "log"; }
  std::filesystem::path get_mount_directory() const {
    return directory_ / "mnt";
  }
  std::filesystem::path get_pid_path(const std::string& name) const {
    return get_run_directory() / (name + ".pid");
  }
  std::filesystem::path get_log_path(const std::string& name) const {
    return get_log_directory() / (name + ".log");
  }

  // Returns the members of a cluster with `mount_count` mounts. The command of
  // each is also the name of the `keygen` option that derives its key.
  std::vector<ProcessSpec> list_members(uint32_t mount_count) const;

 private:
  std::filesystem::path directory_;
};

std::vector<ProcessSpec> list_servers(const Config& config);

// Returns the layout of the existing `directory`, after waiting for an
// exclusive lock on it, which is held until the process exits.
Result<ClusterLayout> lock_cluster(const std::filesystem::path& directory);

// Returns the stored mount count, which the last mount that has a key gives.
uint32_t count_mounts(const Config& config);

}  // namespace arenafs
