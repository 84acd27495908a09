#pragma once

#include <map>

#include "net/channel.h"
#include "net/leader_channel.h"
#include "scrubber/cluster_access.h"

namespace arenafs::scrubber {

// The access of an administrator, who is not a member and cannot discard.
class AdminAccess final : public ClusterAccess {
 public:
  AdminAccess(Runtime& process_runtime, const Config& cluster_config,
              const Credentials& own_credentials);

  Task<Result<proto::ScrubResponse>> call_leader(
      proto::ScrubRequest request) override;
  std::vector<MetadataServerConfig> list_replicas() const override {
    return leader_.list_replicas();
  }
  Task<Result<proto::LunScrubResponse>> call_lun(
      proto::LunScrubRequest request) override;

 private:
  LeaderChannel leader_;
  std::map<LunId, std::shared_ptr<Channel>> lun_channels_;
};

}  // namespace arenafs::scrubber
