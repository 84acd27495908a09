#pragma once

#include <map>
#include <string>

#include "config/address_overrides.h"
#include "config/config.h"
#include "net/channel.h"
#include "protocol/metadata.pb.h"
#include "raft/replica.h"

namespace arenafs::metadata_server {

// Passes the requests of block servers that do not reach the leader on to it.
// To both sides, the follower is only a slower network.
class LeaderRelay {
 public:
  LeaderRelay(Runtime& runtime, Credentials credentials, const Config& config)
      : runtime_(runtime),
        credentials_(std::move(credentials)),
        addresses_(config.metadata_servers) {}

  // Returns an empty string unless `name` is in the group of `replica`.
  std::string find_address(const raft::Replica& replica,
                           const std::string& name);
  // Returns the leader's result, or kNotLeader unless `replica` follows one.
  Task<Result<Reply<proto::MetadataResponse>>> relay_request(
      const raft::Replica& replica, std::string sender_name,
      proto::MetadataRequest request);

  static bool can_relay(const raft::ReplicaStatus& status) {
    return status.role == raft::ReplicaRole::kFollower &&
           !status.leader_name.empty();
  }

 private:
  Runtime& runtime_;
  const Credentials credentials_;
  AddressOverrides addresses_;
  // By address.
  std::map<std::string, Channel> channels_;
};

}  // namespace arenafs::metadata_server
