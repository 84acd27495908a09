#include "metadata_server/array/leader_relay.h"

#include "base/counter.h"
#include "metadata_server/leader_term.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {

std::string LeaderRelay::find_address(const raft::Replica& replica,
                                      const std::string& name) {
  for (const auto& member : replica.get_configuration().replicas()) {
    if (member.name() == name)
      return addresses_.resolve_replica_address(member);
  }
  return "";
}

Task<Result<Reply<proto::MetadataResponse>>> LeaderRelay::relay_request(
    const raft::Replica& replica, std::string sender_name,
    proto::MetadataRequest request) {
  const raft::ReplicaStatus status = replica.get_status();
  const std::string address =
      can_relay(status) ? find_address(replica, status.leader_name) : "";
  if (address.empty()) co_return make_not_leader_error();
  COUNT_EVENT("metadata_server.request_relayed");
  request.clear_should_relay();
  request.set_relayed_sender_name(std::move(sender_name));
  Channel& channel =
      channels_.try_emplace(address, runtime_, credentials_, address)
          .first->second;
  Result<Reply<proto::MetadataResponse>> reply =
      co_await channel.call<proto::MetadataResponse>(
          ServiceId::kMetadata, request,
          runtime_.get_time() + 2 * kMaxServerWait);
  // A leader of an earlier version takes it for a request of this replica.
  if (reply.has_error(ErrorCode::kAccessDenied))
    co_return make_not_leader_error();
  co_return std::move(reply);
}

}  // namespace arenafs::metadata_server
