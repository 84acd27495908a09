#pragma once

#include <map>
#include <memory>

#include "config/address_overrides.h"
#include "net/channel.h"
#include "raft/replica_context.h"
#include "raft/witness/watermark_store.h"

namespace arenafs::raft {

// Performs the requests of the core, and reports their outcomes to it.
class Transport {
 public:
  Transport(ReplicaContext& context, const Key& cluster_key,
            WatermarkStore& watermark_store);

  // Spawns one task for each request.
  void send_requests(Outbox outbox);
  // Returns the message of the last replica that has refused this one as a
  // non-member, if it did so after this replica last followed a leader.
  const std::string& get_exclusion_message() const {
    return exclusion_message_;
  }
  void clear_exclusion() { exclusion_message_.clear(); }
  // Zero unless the replica `name` has answered its last heartbeat or vote.
  uint64_t get_state_size_limit(const std::string& name) const {
    const auto entry = state_size_limits_.find(name);
    return entry == state_size_limits_.end() ? 0 : entry->second;
  }

 private:
  // Heartbeats and votes never queue behind entries and snapshots.
  struct Peer {
    std::unique_ptr<Channel> control_channel;
    std::unique_ptr<Channel> data_channel;
    // From the last heartbeat.
    uint64_t incarnation = 0;
    // The peer's clock reached `remote_time` before ours reached `local_time`.
    TimePoint remote_time;
    TimePoint local_time;
  };

  Peer& get_peer(const PeerRequest& request);
  void attach_epoch_lease(PeerRequest& request);
  Task<void> run_peer_request(PeerRequest request);
  Task<void> run_watermark_request(WatermarkRequest request);
  Task<Result<wire::Response>> call_peer(const PeerRequest& request);
  Task<Result<wire::Response>> send_stored_entries(PeerRequest& request);
  Task<Result<wire::Response>> send_snapshot(PeerRequest& request);
  Result<void> check_leadership(const PeerRequest& request) const;

  ReplicaContext& context_;
  WatermarkStore& watermark_store_;
  Credentials credentials_;
  AddressOverrides addresses_;
  // By address.
  std::map<std::string, Peer> peers_;
  // By name.
  std::map<std::string, uint64_t> state_size_limits_;
  std::string exclusion_message_;
};

}  // namespace arenafs::raft
