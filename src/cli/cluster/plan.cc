#include "cli/cluster/plan.h"

#include <algorithm>
#include <bit>

#include "block_server/records/records.h"
#include "cli/cluster/layout.h"
#include "config/values.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

// The kernel serializes the writers of one file.
constexpr uint64_t kLunsPerBlockServer = 4;
// A mount holds up to four arenas at once, and needs spare ones to move on to.
constexpr uint64_t kArenasPerMount = 16;
// Keeps the LUNs of a single block server inside their address spaces.
constexpr uint64_t kMaxSize = uint64_t{2} << kLunOffsetBits;

// Where few LUNs suffice, the survivors of a failure get equal numbers.
uint64_t choose_luns_per_server(uint64_t server_count) {
  const uint64_t survivor_count = std::max<uint64_t>(server_count - 1, 1);
  return survivor_count > kLunsPerBlockServer
             ? kLunsPerBlockServer
             : round_up(kLunsPerBlockServer, survivor_count);
}

uint64_t choose_arena_size(uint64_t size, uint32_t mount_count,
                           uint32_t block_server_count) {
  const uint64_t arena_count =
      std::max(mount_count * kArenasPerMount,
               block_server_count * choose_luns_per_server(block_server_count));
  return std::clamp(std::bit_floor(size / arena_count), kMiB, kGiB);
}

// Distributes `arena_count` arenas evenly. Consecutive LUN ids are on different
// block servers.
void add_luns(uint64_t arena_count, const fs::path& directory, Config& config) {
  const uint64_t server_count = config.block_servers.size();
  const uint64_t lun_count =
      server_count * std::min(choose_luns_per_server(server_count),
                              arena_count / server_count);
  for (uint32_t id = 0; id < lun_count; ++id) {
    const uint64_t lun_arena_count =
        (arena_count + lun_count - 1 - id) / lun_count;
    config.block_servers[id % server_count].luns.push_back(
        {.id = LunId{id},
         .path = directory / fmt::format("lun-{}.img", id),
         .size =
             block::kReservedAreaSize + lun_arena_count * config.arena_size});
  }
}

// The standbys of one server's LUNs differ, so that they share its load.
void add_standbys(uint64_t path_count, Config& config) {
  auto& servers = config.block_servers;
  for (size_t index = 0; index < servers.size(); ++index) {
    uint64_t standby_count = 0;
    for (LunConfig& lun : servers[index].luns) {
      for (size_t path = 1; path < std::min(path_count, servers.size());
           ++path) {
        lun.fence = FenceMethod::kProcess;
        const size_t distance = 1 + standby_count++ % (servers.size() - 1);
        servers[(index + distance) % servers.size()].standby_luns.push_back(
            {.id = lun.id});
      }
    }
  }
}

// Returns the number of paths of the first LUN.
size_t count_paths(const Config& config) {
  size_t path_count = 1;
  for (const BlockServerConfig& server : config.block_servers) {
    path_count += std::ranges::count(
        server.standby_luns, config.block_servers.front().luns.front().id,
        &LunConfig::id);
  }
  return path_count;
}

uint64_t compute_capacity(const Config& config) {
  uint64_t capacity = 0;
  for (const BlockServerConfig& server : config.block_servers) {
    for (const LunConfig& lun : server.luns) {
      capacity +=
          round_down(lun.size - std::min(lun.size, block::kReservedAreaSize),
                     config.arena_size);
    }
  }
  return capacity;
}

template <typename Requested, typename Stored>
Error make_mismatch_error(const char* flag, const Requested& requested,
                          const Stored& stored) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{0} {1} contradicts the existing cluster, which has {0} "
                    "{2}: omit the flag, or use a new directory",
                    flag, requested, stored);
}

}  // namespace

Result<Config> plan_cluster(const ClusterOptions& options) {
  const uint32_t mount_count =
      options.mount_count.value_or(ClusterOptions::kDefaultMountCount);
  const uint32_t replica_count = options.metadata_server_count.value_or(
      ClusterOptions::kDefaultMetadataServerCount);
  const uint32_t block_server_count = options.block_server_count.value_or(
      ClusterOptions::kDefaultBlockServerCount);
  const uint64_t size = options.size.value_or(ClusterOptions::kDefaultSize);

  Config config;
  config.key_directory = ClusterLayout::kKeyDirectoryName;
  // Several processes of each role share the machine.
  config.monitoring = {.metadata_server_port = 0,
                       .block_server_port = 0,
                       .mount_port = 0,
                       .scrubber_port = 0};
  config.arena_size = options.arena_size.value_or(
      choose_arena_size(size, mount_count, block_server_count));
  if (size > kMaxSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--size {} exceeds the maximum of {}", format_size(size),
                      format_size(kMaxSize));
  }
  const uint64_t arena_count = size / config.arena_size;
  if (arena_count < std::max(mount_count, block_server_count)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--size {} holds {} arenas of {} (--arena-size), but each of {} mounts "
        "and {} block servers needs one",
        format_size(size), arena_count, format_size(config.arena_size),
        mount_count, block_server_count);
  }

  for (uint32_t index = 0; index < replica_count; ++index) {
    const std::string name = fmt::format("{}{}", kMetadataServerPrefix, index);
    config.metadata_servers.push_back({.name = name, .directory = name});
  }
  for (uint32_t index = 0; index < block_server_count; ++index) {
    config.block_servers.push_back(
        {.name = fmt::format("{}{}", kBlockServerPrefix, index)});
  }
  add_luns(arena_count,
           options.data_directory.value_or(ClusterLayout::kLunDirectoryName),
           config);
  add_standbys(options.path_count.value_or(ClusterOptions::kDefaultPathCount),
               config);
  return config;
}

Result<void> check_options_match(const ClusterOptions& options,
                                 const Config& config, uint32_t mount_count) {
  if (options.mount_count.value_or(mount_count) < mount_count) {
    return make_mismatch_error("--mounts", *options.mount_count, mount_count);
  }
  const uint64_t capacity = compute_capacity(config);
  if (options.size.has_value() &&
      round_down(*options.size, config.arena_size) != capacity) {
    return make_mismatch_error("--size", format_size(*options.size),
                               format_size(capacity));
  }
  if (options.arena_size.value_or(config.arena_size) != config.arena_size) {
    return make_mismatch_error("--arena-size", format_size(*options.arena_size),
                               format_size(config.arena_size));
  }
  const size_t replica_count = config.metadata_servers.size();
  if (options.metadata_server_count.value_or(replica_count) != replica_count) {
    return make_mismatch_error("--metadata-servers",
                               *options.metadata_server_count, replica_count);
  }
  const size_t server_count = config.block_servers.size();
  if (options.block_server_count.value_or(server_count) != server_count) {
    return make_mismatch_error("--block-servers", *options.block_server_count,
                               server_count);
  }
  if (options.path_count &&
      std::min<size_t>(*options.path_count, server_count) !=
          count_paths(config)) {
    return make_mismatch_error("--paths", *options.path_count,
                               count_paths(config));
  }
  const fs::path data_directory =
      fs::path(config.block_servers.front().luns.front().path).parent_path();
  std::error_code error;
  if (options.data_directory.has_value() &&
      !fs::equivalent(*options.data_directory, data_directory, error)) {
    return make_mismatch_error("--data-dir", options.data_directory->string(),
                               data_directory.string());
  }
  return {};
}

}  // namespace arenafs
