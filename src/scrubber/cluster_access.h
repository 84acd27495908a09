#pragma once

#include <set>
#include <string>

#include "config/config.h"
#include "net/credentials.h"
#include "protocol/scrub.pb.h"
#include "runtime/runtime.h"

namespace arenafs::scrubber {

// The way to the servers, for the code that a scrubber and fsck share. Every
// call can fail because a server is unreachable.
class ClusterAccess {
 public:
  ClusterAccess(Runtime& process_runtime, Config cluster_config,
                Credentials own_credentials)
      : runtime(process_runtime),
        config(std::move(cluster_config)),
        credentials(std::move(own_credentials)) {}
  virtual ~ClusterAccess() = default;

  virtual Task<Result<proto::ScrubResponse>> call_leader(
      proto::ScrubRequest request) = 0;
  // See LeaderChannel.
  virtual std::vector<MetadataServerConfig> list_replicas() const = 0;
  // Makes one attempt.
  virtual Task<Result<proto::LunScrubResponse>> call_lun(
      proto::LunScrubRequest request) = 0;

  Runtime& runtime;
  const Config config;
  const Credentials credentials;
  // The replicas that failed to send a checkpoint since the last success.
  std::set<std::string> failed_source_names;
};

// Covers a disk that retries an unreadable sector many times.
inline constexpr Duration kLunCallTimeout = 60s;

}  // namespace arenafs::scrubber
