#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "net/credentials.h"
#include "runtime/runtime.h"

namespace arenafs {

// Creates the log of the replica `name` of `config` in its directory, as a
// founding member of a new store. Fails if the directory already holds a
// replica. `runtime` and `config` must outlive the task.
Task<Result<void>> format_metadata_server(Runtime& runtime,
                                          const Config& config,
                                          std::string name);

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
                 const Key& cluster_key);
  ~MetadataServer();

  // Opens the replica's directory, listens and spawns the server's tasks. Does
  // not wait for a leader. kInvalidArgument if `name` is not configured.
  Task<Result<void>> start();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace arenafs
