#pragma once

#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"

namespace arenafs {

struct MetadataServerConfig {
  std::string name;
  std::string address;
  std::string directory;
};

// How a LUN's new owner stops the writes of the previous one. See
// docs/fencing.md.
enum class FenceMethod { kNone, kProcess, kScsi, kNvme, kAgent };

// Powers off the host of one block server.
struct FenceAgentConfig {
  // Empty if the server has no agent.
  std::string program;
  // Holds the NAME=VALUE lines for the agent's standard input.
  std::string options_file;
  // For each run of `program`.
  Duration timeout = 60s;
};

struct LunConfig {
  LunId id{};
  std::string path;
  // The size of the file that `format` creates. Zero for an existing file or a
  // block device.
  uint64_t size = 0;
  // Bypasses the block server's page cache.
  bool direct_io = false;
  FenceMethod fence = FenceMethod::kNone;
};

struct BlockServerConfig {
  std::string name;
  std::string address;
  std::vector<LunConfig> luns;
  FenceAgentConfig fence_agent;
  // Paths to the `luns` of other servers. See docs/failover.md.
  std::vector<LunConfig> standby_luns;
};

// Members take the two lease durations from the leader's replies.
struct TimerConfig {
  Duration membership_renewal = 2s;
  Duration membership_lease = 6s;
  Duration cache_lease = 1s;
  // The longest time for which a mass expiry holds back fences.
  Duration mass_expiry_delay = 60s;
  // The longest wait of an operation under a live lease.
  Duration operation_timeout = 60s;
  // The longest time for which an open file's writes stay uncommitted.
  Duration commit_interval = 1s;
  // A preferred block server takes a LUN back after being usable for this long.
  Duration failback_delay = 60s;
  // The longest time for which the store serves mounts while no witness
  // answers.
  Duration store_epoch_lease = 5min;
};

// What the kernel may cache. See journal/kernel-cache.md.
enum class KernelCacheMode {
  kNone,
  // Directories and absent names. Safe through any pause.
  kDirectories,
};

struct MountConfig {
  // Bounds write buffers and caches together.
  uint64_t memory_limit = 512 * kMiB;
  // If the file sets none, a mount adds memory for cached data by the
  // machine's.
  bool is_memory_limit_set = false;
  KernelCacheMode kernel_cache = KernelCacheMode::kDirectories;
  // Before Linux 6.6, false makes reads faster and shared mappings fail. See
  // journal/buffered-reads.md.
  bool shared_mmap = true;
  // Block servers serve this mount before the others, as playback requires.
  bool has_priority = false;
};

// Where each role serves /metrics and /health. Port 0 selects a free port.
struct MonitoringConfig {
  bool is_enabled = true;
  std::string host = "127.0.0.1";
  uint16_t metadata_server_port = 7410;
  uint16_t block_server_port = 7411;
  uint16_t mount_port = 7412;
  uint16_t scrubber_port = 7413;
};

// The contents of arenafs.toml, validated, with absolute paths.
struct Config {
  // The file itself.
  std::string path;
  // Any string that is unique to the file system. Labels and logs record it.
  std::string volume_id;
  // Holds cluster.key on servers, and NAME.key on members.
  std::string key_directory;
  // Applies when a LUN is formatted.
  uint64_t arena_size = kGiB;
  std::vector<MetadataServerConfig> metadata_servers;
  std::vector<BlockServerConfig> block_servers;
  TimerConfig timers;
  MountConfig mount;
  MonitoringConfig monitoring;
};

}  // namespace arenafs
