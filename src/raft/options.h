#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"

namespace arenafs::raft {

struct GroupMember {
  std::string name;
  std::string address;
  // Only of a witness. The LUNs of a leaving one have moved to the others.
  std::vector<std::string> former_addresses;
  bool is_leaving = false;
};

struct Timing {
  Duration heartbeat_interval = 50ms;
  // A follower campaigns after this much silence, plus up to half as much.
  Duration election_timeout = 500ms;
  // An idle leader repeats its last raise at this interval. That updates a
  // witness that has missed it, and reveals a restore.
  Duration watermark_interval = 100ms;
  // A disk or a commit that makes no progress for this long is stalled.
  Duration stall_timeout = 1s;
};

struct ReplicaOptions {
  std::string volume_id;
  // Selects this replica in `members`.
  std::string name;
  std::string directory;
  // From the configuration file, in any order. They found a new group; after
  // that the log defines it. The addresses are used as AddressOverrides.
  std::vector<GroupMember> members;
  std::vector<GroupMember> witnesses;

  Timing timing;
  // No snapshot starts until the log since the last one exceeds this size.
  uint64_t min_snapshot_log_size = 64 * kMiB;
  uint64_t segment_size = 16 * kMiB;
  // Bounds the applied entries that stay in memory. Older ones are read back
  // from the disk.
  uint64_t log_cache_size = 64 * kMiB;
  // Bounds the entries that are not yet both applied and durable.
  uint64_t max_backlog_size = 256 * kMiB;
  // The size of the application's state that fits this replica. Zero means no
  // limit.
  uint64_t state_size_limit = 0;
};

}  // namespace arenafs::raft
