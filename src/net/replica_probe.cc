#include "net/replica_probe.h"

#include <absl/strings/match.h>

#include "net/channel.h"
#include "protocol/limits.h"
#include "protocol/metadata.pb.h"
#include "runtime/synchronization.h"

namespace arenafs {
namespace {

Task<bool> is_replica_running(Runtime& runtime, const Credentials& credentials,
                              std::string address) {
  Channel channel(runtime, credentials, std::move(address));
  proto::MetadataRequest request;
  request.mutable_get_replica_status();
  const auto reply = co_await channel.call<proto::MetadataResponse>(
      ServiceId::kMetadata, request, runtime.get_time() + kMaxServerWait);
  // A server of another volume or protocol can have taken the address.
  co_return !reply.has_error() ||
      absl::StrContains(reply.get_error().message, "wire version mismatch");
}

}  // namespace

Task<Result<void>> check_replicas_stopped(
    Runtime& runtime, const Credentials& credentials,
    std::vector<MetadataServerConfig> servers) {
  std::vector<Task<bool>> probes;
  probes.reserve(servers.size());
  for (const MetadataServerConfig& server : servers) {
    probes.push_back(is_replica_running(runtime, credentials, server.address));
  }
  const auto answers = co_await collect_all(runtime, std::move(probes));
  for (size_t index = 0; index < servers.size(); ++index) {
    if (!answers[index]) continue;
    co_return make_error(ErrorCode::kBusy, "{} is running at {}",
                         servers[index].name, servers[index].address);
  }
  co_return {};
}

}  // namespace arenafs
