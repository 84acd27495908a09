#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "metadata/state_machine.h"
#include "metadata_server/coherence/session_table.h"
#include "net/credentials.h"
#include "protocol/limits.h"
#include "raft/replica.h"
#include "runtime/runtime.h"

namespace arenafs {

// kInvalidArgument if `config` has no metadata server `name`.
Result<raft::ReplicaOptions> find_replica_options(const Config& config,
                                                  const std::string& name);

// Returns the error for which format_metadata_server() would refuse, and
// changes nothing.
Task<Result<void>> check_metadata_server_formattable(Runtime& runtime,
                                                     const Config& config,
                                                     std::string name,
                                                     bool force);

// Creates the log of the replica `name` of `config` in its directory, as a
// founding member of a new store. kAlreadyExists if the directory holds a
// replica, unless `force` is set, which erases it. kBusy if a running replica
// has locked it. `runtime` and `config` must outlive the task.
Task<Result<void>> format_metadata_server(Runtime& runtime,
                                          const Config& config,
                                          std::string name, bool force = false);

// The defaults suit production. A simulation lowers the sizes, so that short
// runs reach snapshots and compaction, and checks every applied command.
struct MetadataServerOptions {
  // See raft::ReplicaOptions.
  uint64_t min_snapshot_log_size = raft::ReplicaOptions().min_snapshot_log_size;
  uint64_t segment_size = raft::ReplicaOptions().segment_size;
  uint64_t log_cache_size = raft::ReplicaOptions().log_cache_size;
  std::vector<raft::WitnessId> witnesses;
  // A cache session that tracks more keys ends, and its member starts another.
  // The trash policy of a new volume.
  uint64_t initial_trash_seconds = kDefaultTrashSeconds;
  size_t max_keys_per_session =
      metadata_server::SessionLimits().max_keys_per_session;
  // The smallest batch of requests that another thread takes.
  size_t min_parallel_query_count = 16;
  // See metadata/size_limit.h and memory_limit.h. Zero is no limit.
  uint64_t state_size_limit = 0;
  // If set, every replica calls it after it applies a command.
  std::function<void(uint64_t log_index, const proto::Command&,
                     const metadata::CommandOutcome&,
                     const metadata::StateMachine&)>
      on_command_applied;
};

// What one replica knows, without asking another.
struct ReplicaReport {
  raft::ReplicaStatus replica;
  // See raft::Replica.
  bool is_leader_healthy = false;
  uint64_t backlog_size = 0;
  // From the applied state. Only a leader reports a member as suspended.
  proto::ClusterStatus cluster;
  proto::ScrubStatus scrub;
};

// One replica of the metadata store. It serves ServiceId::kRaft and
// ServiceId::kMetadata (protocol/metadata.proto) on its configured address.
// While it leads, it also runs membership and cache leases, fencing, write
// lease handovers and reclaim.
//
// The runtime must stop its tasks before the server is destroyed.
class MetadataServer {
 public:
  // `name` selects an element of `config.metadata_servers`. `config` is copied.
  MetadataServer(Runtime& runtime, const Config& config, std::string name,
                 const Key& cluster_key, MetadataServerOptions options = {});
  ~MetadataServer();

  // Opens the replica's directory, listens and spawns the server's tasks. Does
  // not wait for a leader. kInvalidArgument if `name` is not configured.
  Task<Result<void>> start();

  // Hands over the leadership, if this replica has it. Call it after start(),
  // before the process exits.
  Task<void> stop();

  // Requires that start() has been called with a configured name.
  raft::ReplicaStatus get_replica_status() const;
  ReplicaReport get_report() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace arenafs
