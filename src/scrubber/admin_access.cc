#include "scrubber/admin_access.h"

#include "protocol/block.pb.h"
#include "protocol/limits.h"

namespace arenafs::scrubber {

AdminAccess::AdminAccess(Runtime& process_runtime, const Config& cluster_config,
                         const Credentials& own_credentials)
    : ClusterAccess(process_runtime, cluster_config, own_credentials),
      leader_(runtime, credentials, config.metadata_servers) {
  for (const BlockServerConfig& server : config.block_servers) {
    const auto channel =
        std::make_shared<Channel>(runtime, credentials, server.address);
    for (const LunConfig& lun : server.luns) lun_channels_[lun.id] = channel;
  }
}

Task<Result<proto::ScrubResponse>> AdminAccess::call_leader(
    proto::ScrubRequest request) {
  proto::MetadataRequest envelope;
  *envelope.mutable_scrub() = std::move(request);
  CO_ASSIGN_OR_RETURN(
      proto::MetadataResponse response,
      co_await leader_.call(envelope, runtime.get_time() + 2 * kMaxServerWait));
  co_return std::move(*response.mutable_scrub());
}

Task<Result<proto::LunScrubResponse>> AdminAccess::call_lun(
    proto::LunScrubRequest request) {
  const auto channel = lun_channels_.find(LunId{request.lun_id()});
  if (channel == lun_channels_.end()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the configuration has no LUN {}", request.lun_id());
  }
  proto::BlockRequest envelope;
  *envelope.mutable_scrub() = std::move(request);
  CO_ASSIGN_OR_RETURN(
      auto reply,
      co_await channel->second->call<proto::BlockResponse>(
          ServiceId::kBlock, envelope, runtime.get_time() + kLunCallTimeout));
  co_return std::move(*reply.message.mutable_scrub());
}

}  // namespace arenafs::scrubber
