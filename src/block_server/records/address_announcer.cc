#include "block_server/records/address_announcer.h"

#include <map>

#include "net/channel.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

Task<void> run_address_announcer(Runtime& runtime, Credentials credentials,
                                 const LeaderChannel& leader,
                                 std::string address) {
  constexpr Duration kInterval = 500ms;
  constexpr Duration kTimeout = 1s;
  proto::MetadataRequest request;
  request.mutable_get_replica_status()->set_block_server_address(address);
  std::map<std::string, Channel> channels;
  while (true) {
    std::vector<Task<Result<Reply<proto::MetadataResponse>>>> calls;
    for (const MetadataServerConfig& replica : leader.list_replicas()) {
      Channel& channel = channels
                             .try_emplace(replica.address, runtime, credentials,
                                          replica.address)
                             .first->second;
      calls.push_back(channel.call<proto::MetadataResponse>(
          ServiceId::kMetadata, request, runtime.get_time() + kTimeout));
    }
    std::ignore = co_await collect_all(runtime, std::move(calls));
    co_await runtime.sleep_for(kInterval);
  }
}

}  // namespace arenafs::block
