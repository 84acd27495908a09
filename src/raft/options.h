#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"

namespace arenafs::raft {

struct GroupMember {
  std::string name;
  std::string address;
};

// See GroupConfiguration.Witness.
struct WitnessId {
  uint32_t lun_id = 0;
  uint64_t uuid = 0;
  uint64_t storage_id = 0;

  auto operator<=>(const WitnessId&) const = default;
};

struct Timing {
  Duration heartbeat_interval = 50ms;
  // A follower campaigns after this much silence, plus up to half as much.
  Duration election_timeout = 500ms;
  // The longest time between two raises. One without a new entry updates a
  // witness that has missed the last, and reveals a restore.
  Duration watermark_interval = 100ms;
  // An entry that a majority holds waits this long for the other voters before
  // the leader raises the watermark for it.
  Duration last_voter_timeout = 2ms;
  // From this round trip on, a heartbeat round costs more than a disk read.
  Duration long_round_trip = 1ms;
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
  // Those of a new group, if they are known before its first election.
  std::vector<WitnessId> witnesses;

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
