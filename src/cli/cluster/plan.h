#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "config/config.h"

namespace arenafs {

// The flags of `cluster up`. An absent one has its default in a new cluster and
// its stored value in an existing one.
struct ClusterOptions {
  static constexpr uint32_t kDefaultMountCount = 4;
  static constexpr uint32_t kDefaultMetadataServerCount = 3;
  static constexpr uint32_t kDefaultBlockServerCount = 2;
  static constexpr uint32_t kDefaultPathCount = 2;
  static constexpr uint64_t kDefaultSize = 8 * kGiB;

  std::optional<uint32_t> mount_count;
  std::optional<uint32_t> metadata_server_count;
  std::optional<uint32_t> block_server_count;
  std::optional<uint32_t> path_count;
  std::optional<uint64_t> size;
  std::optional<uint64_t> arena_size;
  // Absolute.
  std::optional<std::filesystem::path> data_directory;
};

// Returns the configuration of a new cluster, without its volume id and
// addresses. Paths are relative to the cluster's directory, unless
// `data_directory` is set. The arenas add up to `size`, rounded down.
Result<Config> plan_cluster(const ClusterOptions& options);

// Fails if one of `options` contradicts the existing cluster, which has
// `config` and `mount_count` mounts. A larger mount count is no contradiction.
Result<void> check_options_match(const ClusterOptions& options,
                                 const Config& config, uint32_t mount_count);

}  // namespace arenafs
