#pragma once

#include <map>

#include "config/address_overrides.h"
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
  // Updates `lun_addresses_` with the owners of the LUNs that have standbys.
  Task<Result<void>> load_routes();

  LeaderChannel leader_;
  AddressOverrides addresses_{config.block_servers};
  std::map<LunId, std::string> lun_addresses_;
  // When `lun_addresses_` must be loaded again.
  TimePoint route_expiry_ = TimePoint::min();
  // By address.
  std::map<std::string, Channel> channels_;
};

}  // namespace arenafs::scrubber
