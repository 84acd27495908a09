#include "scrubber/admin_access.h"

#include "protocol/block.pb.h"
#include "protocol/limits.h"

namespace arenafs::scrubber {

AdminAccess::AdminAccess(Runtime& process_runtime, const Config& cluster_config,
                         const Credentials& own_credentials)
    : ClusterAccess(process_runtime, cluster_config, own_credentials),
      leader_(runtime, credentials, config.metadata_servers) {
  for (const BlockServerConfig& server : config.block_servers) {
    for (const LunConfig& lun : server.luns) {
      lun_addresses_[lun.id] = server.address;
    }
  }
}

Task<Result<void>> AdminAccess::load_routes() {
  constexpr Duration kRouteLifetime = 1s;
  proto::MetadataRequest request;
  request.mutable_get_status();
  CO_ASSIGN_OR_RETURN(
      const proto::MetadataResponse response,
      co_await leader_.call(request, runtime.get_time() + 2 * kMaxServerWait));
  for (const proto::Lun& lun : response.status().luns()) {
    if (lun.paths().empty()) continue;
    lun_addresses_[LunId{lun.lun_id()}] =
        addresses_.resolve_address(lun.server_name(), lun.server_address());
  }
  route_expiry_ = runtime.get_time() + kRouteLifetime;
  co_return {};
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
  if (runtime.get_time() >= route_expiry_) {
    CO_RETURN_IF_ERROR(co_await load_routes());
  }
  const auto address = lun_addresses_.find(LunId{request.lun_id()});
  if (address == lun_addresses_.end()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the configuration has no LUN {}", request.lun_id());
  }
  Channel& channel =
      channels_
          .try_emplace(address->second, runtime, credentials, address->second)
          .first->second;
  proto::BlockRequest envelope;
  *envelope.mutable_scrub() = std::move(request);
  CO_ASSIGN_OR_RETURN(auto reply, co_await channel.call<proto::BlockResponse>(
                                      ServiceId::kBlock, envelope,
                                      runtime.get_time() + kLunCallTimeout));
  co_return std::move(*reply.message.mutable_scrub());
}

}  // namespace arenafs::scrubber
