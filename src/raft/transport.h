#pragma once

#include <memory>
#include <vector>

#include "net/channel.h"
#include "raft/replica_context.h"
#include "raft/watermark_store.h"

namespace arenafs::raft {

// Performs the requests of the core, and reports their outcomes to it.
class Transport {
 public:
  Transport(ReplicaContext& context, const Key& cluster_key,
            WatermarkStore& watermark_store);

  // Spawns one task for each request.
  void send_requests(Outbox outbox);

 private:
  // Heartbeats and votes never queue behind entries and snapshots.
  struct Peer {
    std::unique_ptr<Channel> control_channel;
    std::unique_ptr<Channel> data_channel;
    // From the last heartbeat.
    uint64_t incarnation = 0;
  };

  Task<void> run_peer_request(PeerRequest request);
  Task<void> run_watermark_request(WatermarkRequest request);
  Task<Result<wire::Response>> call_peer(const PeerRequest& request);
  Task<Result<wire::Response>> send_stored_entries(PeerRequest& request);
  Task<Result<wire::Response>> send_snapshot(PeerRequest& request);
  Result<void> check_leadership(const PeerRequest& request) const;

  ReplicaContext& context_;
  WatermarkStore& watermark_store_;
  // Indexed by member.
  std::vector<Peer> peers_;
};

}  // namespace arenafs::raft
